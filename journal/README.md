# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry uses the names and figures of its day;
[docs/](../README.md#pages) describes the product as it is. The mended bugs have [a list of their own](bugs/README.md).

## Replication, and disks that cannot be trusted
- [Replicas that lead only as a last resort](leaders-of-last-resort.md)
- [Raft groups with no timers](groups-that-sleep.md)
- [What a tenant waits for when it wakes](waking.md)
- [A hundred thousand replicas in a gibibyte](a-hundred-thousand-replicas.md)
- [A restarted node asks what it promised](old-disks.md)
- [What a restarted node believes from its own disk](what-a-disk-is-believed-on.md)
- [Going on by proof](going-on-by-proof.md)
- [Restarting while a zone is down](restarting-with-proof.md)
- [Sealing off an absent node](sealing-off-an-absent-node.md)
- [Stopping and starting by degrees](restarts-by-degrees.md)
- [What erases a replica, and why forgetting a node is not final](what-erases-a-replica.md)
- [Going on without a disk](disks-given-up.md)
- [Safe defaults, and consent to a loss](safe-defaults.md)
- [A cell that is given up stays out](a-cell-that-is-given-up-stays-out.md)
- [Which cluster a disk belongs to](cluster-identity.md)
- [No change of members makes a partition less safe](zones.md)
- [Repair, draining and moving are one mechanism](repair.md)
- [Handing over without a pause, and without losing a reader](handing-over.md)
- [Carrying open transactions to the next leader](carrying-transactions.md)
- [One seam for a carried transaction](one-seam.md)
- [Checking copies: replicas against each other, and a move against its source](checking-copies.md)
- [What a node does about a flipped bit](rot.md)
- [Telling a damaged log from a torn write](telling-damage-from-a-torn-write.md)
- [Formats: one number for everything, switched on for the whole fleet at once](formats.md)
- [Rolling only from the last release](rolling-from-the-last-release.md)

## Transactions
- [SKIP LOCKED, with proof](skip-locked-with-proof.md)
- [Locks, and the view that comes with them](locks-and-views.md)
- [Locking the rows that a scan finds](locking-what-a-scan-finds.md)
- [Locking names](locking-names.md)
- [Lending a hot row before its flush](lending-hot-rows.md)
- [Avoiding the aborts that an application never retries](avoiding-aborts.md)
- [Serial locks by key, and a queue that was its own evidence](serial-locks-by-key.md)
- [Serial locks at the anchor](serial-locks-at-the-anchor.md)
- [Transactions larger than memory](large-transactions.md)
- [What a client is told when its leader dies mid-commit](commit-outcomes.md)
- [The errors of a failover or a move that are not 40001, and why](errors-that-are-not-40001.md)
- [What a leader answers from memory](what-a-leader-answers-from-memory.md)
- [One round to commit at several partitions](one-round-commit.md)
- [A snapshot across partitions, with no clock](snapshots-across-partitions.md)
- [Commit timestamps, and a snapshot that pauses no writer](commit-timestamps.md)
- [Queues that never drain](queues-that-never-drain.md)
- [Readers of one partition](readers-of-one-partition.md)
- [Reads without locks lost a race](reads-without-locks.md)
- [What a new kind of transaction locks](new-kinds.md)
- [Waits that were ended, and those that must remain](waits-that-remain.md)
- [What a crowd of 1,000 really lost](crowds.md)
- [What an old snapshot may cost](old-snapshots.md)
- [A gateway as its leader's witness](witnesses.md)

## Splitting and moving
- [Store keys, and where a family's rows are](keys-and-families.md)
- [Cutting: what is tried, and how the winner is chosen](cutting.md)
- [Rows with surrogate ids: fresh keys, and children under their parents](surrogate-ids.md)
- [Headers that move](headers-that-move.md)
- [SKIP LOCKED without waits](skip-locked-without-waits.md)
- [Asking one partition about a floating key](key-maps.md)
- [Cutting ordinary schemas, and checking the split](cutting-ordinary-schemas.md)
- [What binds a split tenant](what-binds-a-split.md)
- [What a split costs a transaction](cheap-split-transactions.md)
- [A move is built from a pinned cut and the logs](building-from-a-cut.md)
- [A move's rows travel as files](moving-as-files.md)
- [Splitting a hundred gigabytes](a-hundred-gigabytes.md)
- [A move copies differences, and lays them over the indexes](moving-differences.md)
- [Marks in pages, and why a move's rows are not ingested](pages-of-marks.md)
- [Gaining on the writers](gaining-on-the-writers.md)
- [A new layout is built beside the old one, and then handed over to](rebuilding-beside.md)
- [Rows moved in ordinary transactions](moving-rows.md)

## Packing and fair shares
- [What a profile holds, and who keeps it](profiles.md)
- [How a node learns its disk](disk-model.md)
- [How the packer searches](packer.md)
- [An autopilot that serves the limit](serving-the-limit.md)
- [Finding the fewest nodes](finding-the-fewest-nodes.md)
- [Evening out a fleet that is nearly full](evening-out-a-full-fleet.md)
- [Finding a node that is slow and not dead](slow-nodes.md)
- [Fair shares: rations and turns](fair-shares.md)
- [One budget for a node's log, and one for its processor](one-budget-for-a-node.md)
- [One planner, and machines that stop](one-planner.md)
- [Flying Larkspur's day](the-day.md)
- [Moves that cost less than the room](moves-that-cost-less-than-the-room.md)
- [Budgets: charging a tenant by construction](budgets.md)
- [Stopping a statement that computes](long-computations.md)
- [What the store's cache admits](what-the-cache-admits.md)
- [Limits that lock nobody out](limits-that-lock-nobody-out.md)

## SQL
- [Every older table is read once](auditing-tables.md)
- [What a change locks, it writes](revisions.md)
- [Correcting a result that may be stored](corrected-results.md)
- [Values, and a numeric of our own](values-and-numerics.md)
- [Two stored forms of a value](keys-and-cells.md)
- [Large rows, in pieces](large-rows.md)
- [Enums: a value carries its rank and its label](enums.md)
- [One line for each function](function-registry.md)
- [Keeping deep and wide statements away from the stack](parser-guard.md)
- [Lifting literals into parameters](lifting-literals.md)
- [Matching an index's constants with parameters](constants-of-indexes.md)
- [Rows live in slots, and there is one join](slots-and-one-join.md)
- [What the planner knows of values](statistics.md)
- [Choosing an index from the data](index-choice.md)
- [Joins, subqueries and groups by cost](joins-by-cost.md)
- [Long scans](long-scans.md)
- [Morsels at partitions, and cascades in batches](morsels-at-partitions.md)
- [Rewriting conditions](rewriting-conditions.md)
- [Skip scans, and four smaller rules](more-access-paths.md)
- [Partitioned tables: each subtable is a table](subtables.md)
- [What public schemas need: aggregates, `vector` and `ltree`](what-schemas-need.md)
- [A procedure that commits is several statements](procedures-that-commit.md)
- [GIN indexes](inverted-indexes.md)
- [Spilling to disk](spilling.md)
- [The catalog, and constraints in bounded memory](catalog-and-constraints.md)
- [Changing the schema side by side](changing-the-schema-side-by-side.md)
- [Changing a busy table](changing-a-busy-table.md)
- [Summaries of a busy table](summaries.md): built, and removed
- [Functions and triggers](functions-and-triggers.md)
- [Roles within a database](roles.md)
- [Where a login gets its database's settings](stored-settings.md)
- [Collations and domains](collations.md)
- [Ranges and exclusion](ranges.md)
- [Notifications, in memory at the home](notifications.md)
- [Extensions that are built in](extensions.md)
- [pg_catalog without storing it](system-tables.md)
- [Telling what we lack from what is misspelt](unsupported-or-misspelt.md)

## Sessions and connections
- [Ending a login for everything that it has opened](ending-logins.md)
- [One round trip for a statement, and no session at the leader](one-trip-per-statement.md)
- [Advisory locks and temporary tables, when the leader keeps no session](what-a-session-owns.md)
- [Sessions are found by asking every node, at a price](seeing-sessions.md)
- [Names that follow leaders](names-that-follow-leaders.md)
- [Addresses that are kept, and nodes that stop or stand still](addresses-that-are-kept.md)
- [Spreading a split tenant's name](spreading-a-name.md)
- [Connections that stay behind](retiring-connections.md)
- [One port for all the nodes of a local cluster](one-port-for-all.md)
- [What an auditor asks for: allowed addresses, a log, encrypted backups](what-an-auditor-asks.md)
- [Whom to trust, when nobody hands out certificates](whom-to-trust.md)

## The control plane
- [What a running fleet believes of its place, and a consumer of its position](what-a-running-fleet-believes.md)
- [Every node mirrors the directory](directory-mirror.md)
- [Creating a tenant is one transaction](provisioning.md)
- [Creating a database without its whole cell, and living beside a dead zone](creating-without-the-cell.md)
- [Keeping dropped databases](keeping-dropped-databases.md)
- [Three crops of stalls, and what they had in common](reconciling.md)
- [Cells, and a root that is the first cell's directory](cells.md)
- [A tenant changes cells record first](passages.md)
- [Quotas are added up, and suspensions are fleet-wide](quotas-and-suspension.md)
- [A resize is one write](resize-is-one-write.md)
- [Usage is the greater of two counts that can only fall short](usage.md)
- [The console watches the directory, and never the tenants](console.md)
- [Backups: a tenant's own rows, from one snapshot, with the vault as the only record](backups.md)
- [A backup stays while it is young](least-age-of-backups.md)
- [Archiving what commits did, and not how rows moved](archiving-the-log.md)
- [Reading a tenant's commits in order](reading-commits-in-order.md)
- [The change stream](the-change-stream.md)
- [Restoring a split database only to a clean cut](clean-cuts.md)
- [What a restore can know](what-a-restore-can-know.md)
- [The archive's lists of databases](lists-of-databases.md)
- [A directory on old disks follows the archive](old-directory.md)
- [What a table's formulas mean, and who builds an index again](meanings-of-formulas.md)
- [An import runs in the command](importing.md)

## Speed
- [As few threads as keep up](few-threads.md)
- [Batching by load](batching-by-load.md)
- [Peers first](peers-first.md)
- [Logins in a busy node](logins-in-a-busy-node.md)
- [Orders whose rows are on the disk](cold-reads.md)
- [The rate that lasts, with data beyond memory](lasting-rate.md)
- [A short path for a statement at its own leader](a-short-path.md)
- [Why eight threads cost twice as much as one](the-leaders-mutex.md)
- [The allocator](allocator.md)
- [Huge pages, while a node is busy](huge-pages.md)
- [What binds lone reads on one database](early-rounds.md)
- [Rows in front of RocksDB](row-cache.md)
- [When to flush the store](when-to-flush.md)
- [Data beyond memory, and runs of deleted rows](data-beyond-memory.md)
- [Large replicas as files](replicas-as-files.md)
- [Restoring from files](restoring-from-files.md)
- [Cheaper rows, and cheaper confirmations](cheaper-rows.md)
- [Prefetching, and measuring by switches that flip in time](prefetching.md)
- [Pacing compactions, and what else set the tail](pacing-compactions.md)
- [Guiding the build by a profile](guiding-the-build.md)
- [Links between nodes: batching, and what TLS costs](links-between-nodes.md)
- [A link outlives its connection](resuming-links.md)
- [A client at a node that has fallen silent](silent-nodes.md)
- [Faults of nodes and sessions that stay, or did not show](open-faults-of-nodes-and-sessions.md)
- [Fewer round trips in a row](fewer-trips.md)
- [Fewer packets](fewer-packets.md)
- [Bulk loads](bulk-loads.md)
- [One load over thousands of tenants](thousands-of-busy-tenants.md)
- [Why the tenants that run orders were over the limit](orders-and-round-trips.md)
- [What binds the fleet across a network](what-binds-across-a-network.md)
- [Where the time goes](where-the-time-goes.md), at the full count and rate

## How it is tested and measured
- [A measure for the fewest nodes](larkspur-measure.md)
- [What the simulator tries, and what it looks at](simulator.md)
- [The field's words, and a quick build](quick-build.md)
- [Halving the build](halving-the-build.md)
- [Saying what a statement waits for](logging-stalls.md)
- [Twenty bugs, planted to show that the simulator can fail](planted-bugs.md)
- [An exhaustive model whose nodes are the real ones](model-checking.md)
- [Power loss, cuts and bad disks on one machine](faults-on-one-machine.md)
- [Where the simulated disk meets RocksDB](simulated-disk.md)
- [A round trip on one machine](simulated-latency.md)
- [Comparing with PostgreSQL](comparing-with-postgresql.md)
- [PostgreSQL's regression scripts](regression-scripts.md)
- [What real clients found](real-clients.md)
- [The siege](siege.md)

## Records of runs
- [Benchmark runs, and the goals that they met or missed](benchmark-runs.md)
- [The whole fleet, and a large split, on separate machines](separate-machines.md)
- [First figures beside PostgreSQL](first-figures.md)
- [The baseline](baseline.md)
- [What the fixes since 371472b cost](what-the-fixes-cost.md)
- [What the fixes since 021c5893 cost](what-the-fixes-since-021c5893-cost.md)
- [The promises, checked on real processes](promise-checks.md)
- [What Rookery promises, as of 371472b](promises-at-371472b.md)
- [Limits that remain, and why](limits-that-remain.md)
- [Runs that passed by seven seconds](near-misses.md)
- [Trying the deployment guide](deploying.md)
