# ccache compiles RocksDB once for all profiles and checkouts.
export PATH := /usr/lib/ccache:$(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

# No target is a file. `make help` prints the comment above each.
.PHONY: $(shell sed -n 's/^\([a-z0-9-]*\):.*/\1/p' Makefile)

# The binary that is shipped and measured, target/release/rookery, and the programs that measure it.
build: prerequisites
	scripts/build

# The same programs in target/quick, for daily work.
quick: prerequisites
	@# With the examples, dependencies have the features that the tests give them.
	cargo build --profile quick --workspace --lib --bins --examples

# Formatting, and clippy on all code.
lint: prerequisites
	cargo fmt --all --check
	cargo clippy --profile quick --workspace --all-targets --target-dir target/lint -- -D warnings

# What a change must pass: the lints, and all tests, on the quick build.
test: prerequisites
	$(MAKE) --jobs 2 --output-sync --old-file prerequisites lint test-programs
	tests/known-issues/run --check-list
	$(MAKE) --jobs 2 --output-sync --keep-going test-real test-simulated

test-programs:
	cargo build --profile quick --workspace --all-targets

test-real:
	cargo test --profile quick --workspace --exclude rookery-sim --no-fail-fast

test-simulated:
	@# These read no clock, so they take the cores that the others leave. With the command's package, nothing is built again.
	nice -n 19 cargo test --profile quick --package rookery-sim --package rookery-cli --lib --bins --test seeds --no-fail-fast

# What a release must pass as well: the tests from end to end, on the binary that is shipped.
test-shipped: build
	ROOKERY_BIN="$(CURDIR)/target/release/rookery" cargo test --profile quick --workspace --test end_to_end

# Shows each bug of docs/known-issues.md, and fails if one no longer shows. For some: make known-issues ISSUES=sessions/
known-issues: quick
	ROOKERY_BIN=target/quick/rookery tests/known-issues/run $(ISSUES)

# A Debian package with the systemd unit, in target/package.
package: build
	@scripts/package

# This list.
help:
	@awk '/^#/ { sub(/^# ?/, ""); text = text "\n    " $$0; next } /^[a-z0-9-]+:/ && text { sub(/:.*/, ""); print "make " $$0 text } { text = "" }' Makefile

# The console in Chromium, on a fleet at work, and the alert rules under promtool.
console: build
	@scripts/console

# Real drivers and ORMs, in their own languages. For some: make clients CLIENTS="pgx django"
clients: build
	@scripts/clients $(CLIENTS)

# Real pools while leaders move, and the errors that their applications see. For some: make pools POOLS="pgx hikari"
pools: build
	@scripts/pools $(POOLS)

# How long clients wait after a leader fails, if they find it by name through a caching resolver.
failover-by-name: build
	@scripts/failover-by-name

# SQLAlchemy's and Django's own tests, scored against PostgreSQL. For some: make suites SUITES=schema
suites: build
	@scripts/suites $(SUITES)

# Real shops check out, beside PostgreSQL. For some of it: make shops SHOPS="oscar --checkouts 200"
shops: build
	@scripts/shops $(SHOPS)
	@[ -n "$(SHOPS)" ] || RTT=1ms scripts/clients flyway

# Crowds that read and then write, through a start, a move and a split.
crowds: build
	@scripts/crowds

# The tests of backups once more, with a real S3 server in place of a directory.
s3: build
	@scripts/backups-to-s3

# Going back to a moment, losing a cluster and moving in, all under load, and what archiving costs.
going-back: build
	@scripts/restore-under-load
	@scripts/import-under-load
	@scripts/archive-cost

# A rolling upgrade from the last release, under load and kills, with splits under way.
upgrade: build
	@scripts/upgrade

# Pins the newest format as it is now, unless that has been sealed: see docs/formats.md.
formats: prerequisites
	PIN_FORMAT=1 cargo test --profile quick --workspace --test end_to_end -- formats:: shapes:: --skip sealed

# Seals the formats that have been pinned and not yet sealed. They can never change again.
seal-format:
	cd tests/formats && for it in [0-9]*; do grep -q " $$it/" seals || sha256sum $$it/* >>seals; done

SIM = 0 2000
# A long sweep of the simulator. For other seeds, the first and how many: make sim SIM="5000 100000"
sim: build
	scripts/sweep kv $(SIM)
	scripts/sweep split $(SIM)
	scripts/sweep skewed $(SIM)
	scripts/sweep sql $(SIM)
	scripts/sweep cells $(SIM)
	scripts/sweep churn $(SIM)

# 1,000 real processes with 200,000 tenants lose a zone, and heal. It needs root. For fewer: NODES=150
thousand-nodes: build
	@scripts/install-prerequisites network
	scripts/thousand-nodes

# Fleets of 100 to 1,000 simulated nodes, with a thousand tenants for each. The largest takes
# over an hour and about 30 GB. For fewer tenants: make scale SCALE="--tenants-per-node 50"
scale: build
	for nodes in 100 300 1000; do target/release/rookery-sim --nodes $$nodes $(SCALE) || exit; done

# A crash after every step of a commit, a move, a backup and a restore. `make test` tries a sample of them.
crash-points: prerequisites
	EVERY_STEP=1 cargo test --profile quick --workspace --lib crash_points -- --nocapture

# Every order of restarts, lost disks, forgetting and moves within larger bounds than `make test` tries.
model: prerequisites
	LARGE_MODEL=1 cargo test --profile quick --workspace --lib model_of -- --show-output

# Plants bugs, one at a time, and shows that the simulator finds each.
mutants: prerequisites
	@scripts/plant-bugs $(MUTANTS)

# Takes the fixes of past bugs out, one at a time, and shows that the test of each then fails.
regressions: prerequisites
	@scripts/unmend-bugs $(REGRESSIONS)

# Real processes under load and faults. For a longer run: make chaos CHAOS="--seconds 3600"
chaos: build
	@scripts/chaos $(CHAOS)

# Each feature at one size and at ten times that, beside a neighbour, on nodes of 512 MiB. For some: make tenfold TENFOLD="restore import"
tenfold: build
	@scripts/tenfold $(TENFOLD)

# Random SQL, against PostgreSQL's answers. For other seeds: make compare COMPARE="--seed 500 --seeds 2000"
compare: build
	@scripts/compare $(COMPARE)

# PostgreSQL's own regression scripts, from a source tree of version 15, on both. For some of them:
# make regress POSTGRES_SOURCE=~/postgresql-15.18 REGRESS="join window"
regress: build
	@scripts/regress --source "$(POSTGRES_SOURCE)" $(REGRESS)

# Benchmarks run across a round trip of 1 ms. For loopback: BENCH="--rtt 0", or RTT=0 for cuts and the demo.
# Rookery beside PostgreSQL, for about an hour on 16 cores. Shorter: make bench BENCH="--seconds 10"
bench: build
	target/release/rookery-bench race --dir /tmp/rookery-bench --chart target/speed.svg $(BENCH)

# What a transaction costs beside PostgreSQL, on the main job and at four peaks, for about an hour on 16 cores.
# To add another build, and compare medians with it: make bench-cpu EARLIER=OTHER/rookery
bench-cpu: build
	@scripts/install-prerequisites network
	for run in 1 2 3; do for rookery in $(EARLIER) target/release/rookery; do \
	    target/release/rookery-bench fleet larkspur --rookery $$rookery --part rate --first-rate 15000 --trials 1 --seconds 60 && \
	    target/release/rookery-bench race --rookery $$rookery --dir /tmp/rookery-bench --rtt 0 --runs 1 \
	        --sides rookery,direct --workloads select-only,simple-update,tpcb-like,tpcc $(BENCH) || exit; \
	done; done
	scripts/medians $(EARLIER) target/release/rookery

# How well tenants are cut, for 45 minutes on 16 cores. For some of it: make cuts CUTS="shares rivals"
cuts: build
	cargo build --release --workspace --example million
	@scripts/cuts $(CUTS)

# What one tenant gains from 8 nodes and from 24, on 32 cores. For some: make scale-out SCALE_OUT=orm
scale-out: build
	@scripts/scale-out $(SCALE_OUT)

# The highest rate and the fewest nodes, beside PostgreSQL, as root on 32 cores: see docs/larkspur.md.
# It takes most of an hour. For the highest rates alone, in twelve minutes: make larkspur LARKSPUR="--part rate"
larkspur: build
	@scripts/install-prerequisites network
	target/release/rookery-bench fleet larkspur $(LARKSPUR)

# The autopilot through a day of ten minutes, with machines that stop and start, beside an oracle and PostgreSQL.
# As root on 32 cores, for about 45 minutes. For the day alone: make day DAY="--side rookery --node-tps 6800"
day: build
	@scripts/install-prerequisites network
	target/release/rookery-bench fleet larkspur --part day $(DAY)

# Bulk loads of six shapes, beside PostgreSQL, for about a quarter of an hour. Shorter: BENCH="--runs 1"
bench-load: build
	target/release/rookery-bench load --dir /tmp/rookery-bench $(BENCH)

# Everyday operations on grown tables, beside PostgreSQL, whole and split. Shorter: BENCH="--rows 200000"
bench-queries: build
	@scripts/bench-queries $(BENCH)

# 1,000 orders a second beside each migration of 20 million rows, whole and split. Shorter: BENCH="--rows 1000000"
bench-migrations: build
	@WORKLOAD=migrations scripts/bench-queries $(BENCH)

# A tenant of 1.5 GB is split in four and then in five, under load. Larger: BENCH=15000
bench-split: build
	@scripts/repartition $(BENCH)

# A tenant of 2 GB is loaded, served from a cold disk, moved, backed up and restored. Others: BENCH="--rows narrow --megabytes 500"
bench-copies: build
	@scripts/copies $(BENCH)

# Data eight times the nodes' memory, under a skewed load for 20 minutes. It needs 20 GB of real disk.
bench-overflow: build
	target/release/rookery-bench overflow --dir /var/tmp/rookery-bench --seconds 1200 $(BENCH)

# One load on one tenant, and then scattered over 1,000 and over 9,000.
bench-tenants: build
	target/release/rookery-bench scatter --dir /tmp/rookery-bench --clients 128 $(BENCH)

# Bad input at every door. For other seeds: make fuzz FUZZ="--seed 500 --seeds 2000"
fuzz: build
	@scripts/fuzz $(FUZZ)
	target/release/rookery-sim --workload garbled

# A hostile customer and strangers attack three small nodes, for about half an hour. For some of it:
# make siege SIEGE="planning memory.wide_row". For an hour of random statements: SIEGE="--generate 3600"
siege: build
	target/release/rookery-bench siege --dir /tmp/rookery-siege $(SIEGE)
	$(if $(SIEGE),,$(MAKE) siege-of-disks)

# The attacks that fill the nodes' disks, each a tmpfs in a mount namespace of its own.
siege-of-disks: build
	unshare --map-root-user --mount target/release/rookery-bench siege --dir /tmp/rookery-siege --disks 100 --mixes 2

# Starts a local cluster of the quick build, and runs it through its paces.
demo: quick
	@scripts/demo

prerequisites:
	@scripts/install-prerequisites
