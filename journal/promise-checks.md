# The promises, checked on real processes

`docs/promises.md` says what is promised and what checks it. This is the record of the long runs of
`rookery-bench chaos`, failures included, in order. They were made by someone who had not written the
code under test, though the fixes that they led to are that person's. `bugs.md` has each finding.

Every run had splits, merges, moves and schema changes going on. A seed fixes the faults, and not how
the processes interleave. Transactions are those attempted; about four in five commit, and most of the
rest are meant to fail. **No run gave a wrong answer or lost a commit.** Every failure was one of service.

## While the faults were being added
On a shared 32-core machine, mostly overloaded, one run at a time for each shape of 3 to 6 nodes.

| runs | faults | which | transactions | outcome |
| --- | --- | --- | --- | --- |
| 2 | 51 | kills, pauses, old and empty disks | 562,245 | **both failed:** a dropped partition is recalled for ever |
| 3 | 57 | cuts and clocks; power and disks; zones and the control plane | 239,203 | passed |
| 1 | 7 | rot | 34,743 | **failed:** the node stops, and stays down |
| 1 | 18 | rot, floods | 87,005 | passed |
| 1 | 4 | all | 62,845 | **failed:** a cut between two nodes stops a split tenant |
| 1 | 1 | `lying-disks` | 1,232 | failed, as it must |
| 16 | 509 | all, but one with kills and power loss only | 2,174,068 | **12 failed:** a lagging heir (4), a replaced disk is awaited (2), `moves_done` falls (the rest, and some of those) |
| 3 | 116 | all | 233,591 | passed |

## On virtual machines of four cores, a local cluster on each
| runs | faults | transactions | outcome |
| --- | --- | --- | --- |
| 6 | 238 | 1,787,473 | 5 passed. One ended early, because a busy fleet rightly refused to create the flooding tenant; the test now creates it first |
| 6 | 251 | 2,314,905 | passed |
| 6 | 179 | 1,393,766 | 5 passed. **One failed:** a leader at 2.5 s a flush leaves statements unanswered for 90 s |
| 6 | 175 | 1,245,275 | from here on with flocks, declared layouts and a tenant left to the autopilot. 5 passed. **One failed:** a node stops late, after its disk was full |
| 5 | 125 | 1,096,481 | passed. Three had slow disks only, and all tenants were served within 6 s of asking |
| 4 | 127 | 1,109,765 | passed |

## On separate machines
Five nodes of two cores, started with `rookery node`, and a sixth machine for `rookery-bench chaos --url ...
--addresses ...`. Two tenants were whole, one of them moving; one was split; one was split again and again.

| faults | which | transactions | outcome |
| --- | --- | --- | --- |
| 42 | real power loss of one node (7) and of all (4), cuts (18), pauses (9), loss and delay (4) | 364,176 | passed; no tenant went more than 4.2 s without a commit |

## How soon tenants commit again
`rookery-bench outage --quiet-tenants 9000`, on three nodes of three cores of a machine that others were using.
Six busy tenants, half of them split, kept 96 clients in closed loops, at 7,000 to 12,000 commits a second. The
figure is the p99, over the tenants that the node led, from the fault to a commit that was sent after it.

| fault | tenants led | p99 | |
| --- | --- | --- | --- |
| kill | 3,002; 3,003 | 0.54 s; 0.64 s | |
| pause | 3,003 | 1.53 s | |
| pause | 5,033; 5,990 | 1.97 s; **2.10 s** | |
| cut | 5,474; 5,261 | 2.00 s; 1.84 s | not measured with 3,000 |
| SIGTERM, all handovers at once | 6,004; 3,762; 8,961; 8,907 | 0.70 s; 0.27 s; 1.49 s; 1.22 s | **one error**, with 8,961 |
| SIGTERM, spaced out | 3,934; 9,000 | 0.23 s; 0.68 s | no error |

Without the quiet tenants, a kill took 0.05 s, a pause 1.27 s, a cut 1.33 s, and three SIGTERMs caused no error.
Most of a pause or a cut is the time to notice it. After the first figure of each pair, a link's patience went
from six ticks of 200 ms to five.

## Fault tests that were changed, and whether they are as strict
- `damage_to_any_log_file_is_reported_and_left_as_found`. Only its present form is in the history, so the
  change is known from its comment: 25 more writes, so that there is a closed log file to damage. That
  adds a case, asserts that it exists, and weakens no check. It flips only byte 45 of each file; chaos
  flips any.
- The simulator's crash points went from after every disk job to a sample of every poll. That was *less*
  strict within `make test`, so every disk job is back, beside the sample.
- A story's `commit` now waits for the cuts that follow it. The scripts and their answers are unchanged,
  and a race is gone: as strict.
- `faults_under_load_break_no_promise` keeps its seed, its length and its ten faults, now by name. Its
  clients have gained the flocks, and its operator more kinds of split.

## The check at 3ec1747
Run with new seeds, by someone who wrote neither the product nor the test. All 23 runs passed, and none was repeated.
The only later change to the server is a check of an array's bounds.

| where | faults | transactions (committed) |
| --- | --- | --- |
| five separate machines | 40: 10 real losses of power (6 of all nodes), 20 cuts, 6 pauses, 4 of loss and delay | 381,647 (302,167) |
| 22 clusters of 3, 4 or 6 nodes, each on a machine of its own | 1,180, of 28 kinds | 14,490,562 (11,898,764) |

**Near misses** of the 90 s that chaos allows, on machines that were 80% busy. None has been explained.

- During one `cut-one-link` it took 83 s to serve every tenant (seed 1195829081), and 50 and 39 s during `clock-jumps`.
- Ten of 110 tenants went over 30 s without a commit, the worst 71 s (seed 2609762061). Nine were the tenant that is
  far above its rate and is split again and again.
- Recovering from an empty, old or smeared disk slows as a run goes on, from a median of 5 s to 17 s, and once took 58 s.
  One `rotten-store` took 79 s. A longer run may well fail.

**Changed tests.** `remains.rs` and the story of H7 are stricter than what they replaced, and
`faults_under_load_break_no_promise` is as strict. The test of the shared address had come to skip a pause's first
second. It now waits only until the node's threads have stopped, as the reviewer proposed.

## The simulator at 4a740fa
`scripts/sweep` on new seeds: 4,000 of `sql` from 200000, 23,450 of `split` from 300000 and 9,050 of `kv` from 400000.
None failed. The last two sweeps were stopped for want of time, so this is 36,500 seeds and not the 100,000 that are wanted.

## After the near misses were mended
[near-misses.md](near-misses.md) has their causes. These runs were made by the person who mended them.

| where | faults | transactions | outcome |
| --- | --- | --- | --- |
| four nodes on a shared machine | 29 | over 150,000 | **failed:** a node waits for two disks that were both replaced |
| five separate machines | 28, of which 8 were losses of power | 242,271 | passed |
| 12 clusters, each on a machine of its own | 511 | 6,110,550 | passed. The autopilot made 109 decisions to move and cut 133 times. It never split or merged |
| the simulator | | 12,600 seeds | passed |

All ran one build, from before the fixes for that failure and for a node that a learner kept from being `up`.

**Three failures that had each been seen once.**
- `removed_while_away` failed before the fix of c05420b, which it led to. It has since passed under 3,000 schedules.
  Under that many, `all_crash` and `debt_to_a_lost_log` each read differently at least once, as to which node still waits.
- `a_restarted_node_waits_for_a_dead_one_until_that_is_forgotten` passed 309 times, ten at once on four busy cores. No
  record of its one failure was kept, so that is not explained.
- Seed 2033 of `compare` was slow, and not stuck: it passes in 64 s on a busy machine. A foreign key without an index costs
  a scan for each parent that is deleted, as in PostgreSQL. For 1,649 parents and 3,000 children that took 2.8 s on a whole
  tenant, and 8.1 s on a split one.
