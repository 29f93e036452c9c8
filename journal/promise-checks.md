# The promises, checked on real processes

`docs/promises.md` says what is promised and what checks it. This is the record of the long runs of
`rookery-bench chaos`, failures included, in order. They were made by someone who had not written the
code under test, though the fixes that they led to are that person's. [bugs/early.md](bugs/early.md) has each finding.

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

## The checks at 321501b and d39a64a
Made with new seeds and the shipped build settings, by someone who had written neither the product nor the tests, but who then wrote three of
the fixes. No run was repeated on the same build. **None gave a wrong answer or lost a commit, except one seed before these:** 63500474, in which
`IF NOT EXISTS` had locked nothing. d39a64a has the fix for that, and otherwise the same server. [bugs/early.md](bugs/early.md) has every failure.

| | 321501b | d39a64a |
| --- | --- | --- |
| seeds of `kv`, `split` and `sql`: 36,000, 36,000 and 28,000 | passed | **4 failed:** a node panics (3), erasure is late (1) |
| 2,000 seeds of `cells` | **3 failed:** an empty replica stays (2), the root waits (1) | **1 failed:** an empty replica stays |
| five separate machines: faults | 42: 17 real losses of power (10 of all nodes), 14 cuts, 5 pauses, 6 of loss | 42: 11 (5), 15, 9 and 7 |
| their transactions | 340,091, passed | 323,984, passed |
| 17 clusters of 3 to 6 nodes, each on a machine of its own: faults | 1,398 | 1,318 |
| their transactions | 11,428,308, passed | 10,317,454, passed |
| their longest stall, and longest wait for recovery | 23 s, 35 s | 14 s, 43 s |
| three clusters of two cells | **all failed:** nodes are not `up` during passages | stopped after four minutes, to try the fix |

Each of eight machines ran its seeds from 100,000,000 (then 200,000,000) plus 100,000 times its number, which was 133 to 136 or 163 to 166. The
autopilot moved, cut again and merged in these runs, and never split. Three of the 17 clusters took backups every 20 s. Of one's 142, at 321501b,
140 were restored on another cluster with seven laws intact, and **two were refused as damaged.**

Before these, 19 seeds of `cells` had found rows that outlived their tenant, and 2,400 more had failed 18 times, 17 of them for a retired partition that stayed.

**After the fixes for the panic and for `up`,** there was time only for a small check. So the 100,000 seeds have not been run on the last commit.

| | outcome |
| --- | --- |
| the three seeds of the panic, and 15,000 new ones of `kv`, `split` and `sql` | passed |
| 400 seeds of `cells` | **1 failed** (313500170): a node cannot be forgotten. It fails before the fixes too |
| one cluster of six nodes: 31 faults, 463,299 transactions | passed |
| three clusters of two cells, with the fix for `up` alone: 144 faults, 2,274,763 transactions | **2 failed:** a zone is killed in mid-passage, and a tenant stops |

Later still, the panic's fix was changed never to lower a term, and connections were ushered into the lobby in order.

**The planted bugs.** All 27 were caught at d39a64a, 25 by seeds and two by stories, with the steps of `make mutants` spread over eight machines.
With no bug switched on, nothing failed. The sweep for `witness_of_a_later_term` was killed, probably for want of memory, before its story ran.

**Changed fault tests, against 0e127a4.**
- As strict: `a_restarted_node_waits_...` and `databases_serve_...`, which follow `db show`'s new answers; the harness's `show`, which retries only
  on "has no leader" and only for a bounded time; the network tests' `Mortal`, which ends a node's tasks and pauses its one worker as before; the
  simulator's network, which in one cell behaves as it did.
- Stricter: chaos, which fails on a null counter and has a sixth tenant (the tests in `make test` name their own count); the simulator's audit,
  which awaits erasure; the test of a sleeping tenant's backup, with eight crashes and 50 s where it had one and 60.
- **Weaker:** `crash_points_by_chance_...` failed its own assertion that some backup fell in mid-move, and its vault was then made quicker. That is a change of
  timing after a failure, though not one of the product's. Its first form is not in the history, so only the present one was read. Counting
  finished moves is sound, since they are the restored copy's. But a quick vault leaves less time for a crash during a backup.
- A quarter of the simulator's splits are now learnt and not declared, so the fixed seeds of `make test` have other schedules.

**Read afresh, with nothing found:** the row cache, the scheduler, and the change that takes the leader's mutex less often. The simulator runs neither
of the first two. The cache had no test with a second thread, and now has `the_row_cache_agrees_with_scans_while_another_thread_writes`.

## A second reading of the fault tests changed since e1f23b6
By someone who wrote none of them. Each of the first five was compared with its form before it was weakened.

| test or change | verdict |
| --- | --- |
| `crash_points_by_chance_...` | Stricter in its slow vault and its crash inside a backup in every seed. **Weaker in one point, now mended:** only a backup that met no fault had to fall inside a move |
| The cache's fairness | As strict: the control is back, and the bound is 50 rows for 100. It repeats a round only if the rows were not cached at its start or a compaction ended in it, never for its result |
| The scale simulation | As strict: all three durations and the last phase are back |
| The failover in 2 s | The limit of 3,000 tenants is gone, but the promise now asks for spare processors, and took up to 2.57 s without them. No test asserts it, as before |
| `faults_under_load_break_no_promise` | Stricter: it runs until all ten faults have struck, and asserts that, with restores and loads |
| Zones in a third of the seeds | As strict: the same checks and R13 besides. A range of seeds now has a third fewer runs without zones |
| No last drain of a zone's only machine | As strict without zones. With them R13 forbids that drain, except in the shape of five machines in four zones, where it could be tried and is not |
| The `kv` stack's forget and repair | Stricter: a restarted node is no longer told again, which had hidden the old disk's forget. Repair differs only among zones |
| Seeds shifted by `PowerCutTakesDisk` | The four regressions that rely on fixed seeds were taken out again, and each still fails. The three pinned seeds of the snapshot's panic prove nothing now; a story has that case |
| The regression patch dropped in 5958f34 | Right: 51ee901 replaced that fix, and `founder_is_the_only_contact` covers its successor |
| The founding story, taken out in dbd94f1 | It was newer than e1f23b6. What it found is covered by `a_cell_finds_the_root_again_after_all_its_contacts_there_were_replaced` |
| R13's checker passes over the replacement of a forgotten node | It is a new check, and that is ZONE-5. The `sql` stack also passes over the machine's present disk until the round ends, which is a little more than the rule allows |

The cells stored out of line (23ea244) were read for atomicity, column locks, moves, backups and old data, and `goal.rs` and `zones.rs` for R13, with nothing found.
The seeds write no row that large, so one end-to-end test is all that checks their contents. [disks-given-up.md](disks-given-up.md) has the two holes that were found.

## The check at 7a1dbf3
Made with new seeds and the shipped build settings, by someone who wrote none of the product, its tests or the fixes. No failed run was repeated on its build.
Each local cluster had a virtual machine of eight cores to itself. **No run gave a wrong answer or lost a commit. Six failed,** so the aim of none is missed.

| | how much | outcome |
| --- | --- | --- |
| `split` | 100,000 seeds | passed |
| `kv` | 100,000 seeds | **1 failed** |
| `sql` | 100,000 seeds | **1 failed** |
| `cells` | 100,000 seeds | **3 failed** |
| chaos, 12 clusters of one cell, ten minutes each | 994 faults, 12,050,412 transactions (9,706,753 committed) | **1 failed** |
| chaos, 15 clusters of two cells, likewise | 1,133 faults, 14,290,179 transactions (11,644,165) | passed |
| five separate machines in three zones | 40 faults, 389,435 transactions | passed; the longest stall was 5.8 s |
| `make model` | 8 scenarios, 531,194 states | passed |
| a client of the checker's own | 7 cases, 269,146 commits | passed |

Thirty-two machines each ran 3,125 seeds of a workload, from 500,000,000 plus 100,000 times the machine's number (0 to 4, 30 to 56) plus 0, 20,000, 40,000 or 60,000 for
`kv`, `split`, `sql` and `cells`. A seed took 0.10, 0.16, 0.59 and 0.65 s of processor time. Chaos lost a zone in mid-move 69 times, and restored 486 backups. The separate machines
really lost power 16 times, 13 of them all at once, and after four of those one disk was emptied. They also had 11 cuts, 4 pauses and 9 spells of loss and delay.

| failure | what is known |
| --- | --- |
| chaos, seed 75059: a listed backup is damaged, "its manifest makes no sense" | Its checksum was right, and it was taken while a learnt layout gave way to a declared one. By reading: a table that the new scheme copies becomes copied in the scheme being left too, which then fails `Scheme::check` if an index is under it. Nothing checks a manifest before it is sealed |
| `cells` 500162714 and 505362098: a tenant is never repaired | In the second, a move is tried again and again with "the leader was lost" |
| `cells` 503462440: a node never catches up | It keeps asking three nodes about one partition |
| `kv` 503400658: a replica stays on a node that is no longer a voter | |
| `sql` 504640270: the audit finds two indexes with no entries | Each table also has indexes of the right size. It follows changes of schema under faults. Whether the product or the audit is wrong is not known |

**Near misses.** No tenant went more than 10 s without a commit. But the wait for every node to be `up` reached 66 s of the 90 allowed (seed 75026, after `rotten-store`),
and 65 s (75007, after `lose-zone-mid-move`), and was 55 s or more in at least four other runs. That is not explained.

**The checker's own client** moves money and adds rows through every node's address, on a whole and a split tenant, and records every outcome. Afterwards each acknowledged
row must be there, no refused one, and `pg_xact_status` must agree about the rest. Where the cluster must wait, it must do so for 35 s, and both the error and `fleet status` must name the command.

- All are killed and one disk is emptied, four times, and then a former disk returns.
- An old disk remembers a `fleet forget`: once as a new copy, and once written over the files in place.
- A node restarts while another is away. One disk is empty beside a copy. Two are empty, where commits may be lost.
- Nine nodes in three zones have eight whole tenants, which the autopilot and three drains at once move. Every placement that `db show` gives must span three zones, and each zone in turn is wiped just after the drains are ordered.

### What the same check found on the way there
| commit | runs | failures |
| --- | --- | --- |
| d86b913 | 10 of chaos: 324 faults | **8: `db show` froze a node** (fixed in 9656af0). **1:** a node's former replicas were not rebuilt in 90 s (two cells, seed 71012) |
| | 9 with only `kill-all-and-empty-disk`: 187 faults | 4: a restored database was denied (fixed in ba0ea08). 1: a node stopped answering, probably frozen likewise |
| | 62,000 seeds | one in 300 of `cells` could not form its cells (fixed in f36b1f3) |
| | the checker's client | two empty disks stayed out of service after both were forgotten, and new clients were not told what to run (both fixed in f36b1f3) |
| | separate machines: 7 faults, 185,970 transactions | none |
| 9656af0 | 18 of chaos: 1,123 faults | **10: a clock that was years ahead erased the month's usage** (fixed in f243033) |
| | 59,000 seeds | cells that do not form, as above. Two of `cells` in which a removed node waited for ever (420461269 and 420162721; fixed in 7a1dbf3) |
| f243033 | 63,000 seeds | 1 of `cells`: a tenant is never repaired (433560493) |

Seed 71012 is not explained, and did not recur in the 27 later runs of the whole deck on two cells. A move that was ordered before the fault was tried again every 10 s with "the leader was lost",
as in seed 505362098, so they may be one bug. Seeds 879637120 and 3412912853, whose statements had waited 90 s on an overloaded machine, stalled for at most 4.8 and 7.3 s at 9656af0.

## The check repeated after those fixes
On the code of 421d864, with new seeds, by a second checker who had written none of it. The five seeds that failed above pass now, though changed code can change a schedule.
**No run lost a commit or gave a wrong answer in SQL, but six failed,** and [bugs/early.md](bugs/early.md) has each.

| run | volume | outcome |
| --- | --- | --- |
| `kv` | 101,775 seeds | passed |
| `split` | 101,675 seeds | **1 failed:** a tenant is not repaired |
| `sql` | 103,408 seeds | **2 failed:** a machine is not emptied |
| `cells` | 103,438 seeds | **2 failed:** a node does not catch up |
| chaos, 14 clusters of one cell | 970 faults, 12,037,532 transactions | passed |
| chaos, 14 clusters of two cells | 907 faults, 10,180,818 transactions | **1 failed:** a counter fell |
| chaos, seed 75059 again | 90 faults, 1,134,533 transactions | passed |

The `split` and `sql` failures are of kinds that the 100,000 seeds at 7a1dbf3 did not show, so the fixes between may have caused them. Separate machines were not used again. One later
change, to when a node is `up`, has had only `make test`.

## The check after reconciling
On 4225e90 with the change that became 1511c95, built as it is shipped. The checker wrote none of it. Seeds were new, from 800,000,000, and no failed run
was repeated but to read its trace. **No run lost a commit or gave a wrong answer. Three seeds stalled,** so the aim of no failure is missed. [bugs/early.md](bugs/early.md#still-open) has their causes.

| run | volume | outcome |
| --- | --- | --- |
| `kv`, `split`, `sql` | 101,310, 101,035 and 100,760 seeds | passed |
| `cells` | 100,715 seeds | **1 failed:** `db show` never answers |
| `churn` | 88,150 seeds, short of the 100,000 for want of machine time | **2 failed:** a tenant is never repaired, and a drain is undone |
| `garbled` | 1,650 seeds | passed |
| chaos, 13 clusters of one cell, ten minutes each | 1,135 faults, 11,679,126 transactions (9,289,171 committed) | passed |
| chaos, 14 clusters of two cells, likewise | 1,180 faults, 11,044,243 transactions (8,982,868) | passed |
| chaos, one more of two cells (seed 80053) | not counted | stopped in its last audit for want of machine time, with nothing found until then |
| chaos on one cell, beside a client of the checker's own that sends pipelines | 95 faults; 166,097 transactions of that client | passed |

Each cluster had a virtual machine of eight cores, on which up to four simulators also ran at idle priority. Chaos had the seeds 80028 to 80056. A seed of `churn` takes about 0.5 s of processor time.
No tenant went more than 11 s without a commit. **One near miss:** every node was `up` only after 68 s of the 90 allowed (seed 80031, `old-disk-meets-laggard`). In the other runs it was 37 s at most.
The record does not say what was waited for.

**Not in this build,** and so not checked: a leader that commits on its two followers (f0859f0), rare heartbeats (3b2c0ea), shorter handovers (dcc7413), the new balancer (c86d522),
the new way to move rows (2d7ea62), and all that is later. Separate machines were not used, nor `make mutants` or `make regressions`.

**The client of pipelines** speaks the protocol itself, since chaos sends one statement at a time and the simulator's clients only simple queries of several. On a whole and a split tenant it sends transfers
and pairs of reads: up to one Sync, inside BEGIN and COMMIT, or in two parts. Some have a statement that fails, or one at which the leader ends its step. Afterwards each acknowledged transfer must be there once
and no refused one, and every pair of reads must add up and be no older than its sending. Of 301 transfers that ended in 40003 or a lost connection, 46 had committed. It was not tried on a build with a planted bug.
Nothing checks a history of connections that came by the name, and so none that was retired.

**Read for safety, with nothing found:** confirmation by one follower (da73bb8), pipelines (e8ef1e6), retirement and failing fast (e87be0a), reconciling (37e18ef) and `up` after a new disk (38b0385).
The reading missed all three stalls.

### A second reading of the fault tests changed from 819d9f9 to 2d7ea62
| test or change | verdict |
| --- | --- |
| The story of a snapshot and a recall holds the node's disk | As strict: it still asserts that the node is switching when the term rises |
| The zone that is lost in a move between cells | As strict: it stops early only once the last list of members is in force |
| `ROLLBACK TO` in a lost transaction | As strict: both a query and the COMMIT after it must fail |
| The simulator's clients send pipelines | The same checks. But a quarter of the transactions of several steps now have no pauses and only plain statements, and their steps' times are wider. In `kv` and `split` that buys nothing. Fixed seeds have other schedules |
| `churn`, and the refactoring around it | New. The other workloads draw the same scenarios and make the same checks |
| The stories of name lookups | As strict: only the new ones may wait until the commit |
| The tests of when a link is given up; `--rtt 0` in the tests of workloads | As strict: the same limits and timing |
| The simulator's moves of rows | Stricter: cancellations, small batches, parents and leftovers. `writer_meets_a_copy` demands a success where it took a refusal |
| A backup in mid-move | As strict in effect. The restored copy now shows only that the backup came before the handover; that the move had begun rests on the vault's holding it up |
| Tests and regression patches that went with the old mover | Three tests, where the commit says two, and four patches. Their code is gone. `skip_locked_skips_no_row_for_being_moved` and `an_index_that_is_dropped_during_a_split_is_not_copied` remain, but nothing shows that they can still fail |

## The check at 76e6c5e, against the promises of 371472b
The list is [promises-at-371472b.md](promises-at-371472b.md). An independent black-box check records what clients send and get back, with every node
as its own process, and judges the record. It was run once, with new seeds and the shipped build settings, by someone who wrote none of the product, its tests or that check.
**No commit was lost and no answer was wrong, but three of the four clusters failed,** for two causes.

| cluster | seed | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- |
| 3 nodes | 51405 | 205 | 263,745 (241,394) | 34 | passed |
| 6 nodes in 3 zones, with the autopilot and slow disks | 51406 | 209 | 287,192 (265,117) | 19 | **failed:** `restore-failed` (1), `reader-aborted` (2) |
| 12 nodes in 2 cells | 51407 | 215 | 485,993 (447,819) | 10 | **failed:** `restore-failed` (1) |
| 5 nodes, with moves and no crash | 51408 | 410 | 347,226 (325,331) | 83 | **failed:** `reader-aborted` (9) |
| chaos, 6 nodes in one cell, 468 s | 3605680836 | 61 faults, of all 31 kinds | 303,886 (252,674) | | passed |

The four clusters ran side by side, with 14 minutes of faults each, on a machine of 32 cores that others were using for builds and simulations. Its load average was
50 to 98, with a median of 88, and it was 4% idle. In one sample the check had a third of the processors. Chaos overlapped its last three minutes, at a like load.

**`restore-failed`: over TLS, a client on libpq waits for ever for answers of certain lengths** (P39, P48; new, and in 371472b too). The restores were done. But each
read of the copy stopped at one `SELECT`, while the server showed the session as idle. The SQL port sent TLS records of up to 16 KiB. In its asynchronous calls libpq makes room
for 8 KiB, reads once, and then polls the socket, while the end of the answer lies in OpenSSL's buffer. PostgreSQL's send buffer keeps its records within 8 KiB.
Both backups were restored again on a new cluster. They hung at the same statements, with 67 and 109 bytes pending in OpenSSL, and were read to the end without TLS.
Plain psycopg shows it with `SELECT repeat('x', 389) FROM generate_series(1, 81)`. Those two copies were not judged, and their clusters took no backup after the fourth and the eighth minute.

**`reader-aborted`: a long reader gets 40001 after its leader has moved** (P37; a known issue at this commit). All eleven had read every account, and had not sent COMMIT. Between those
the client asks only for a table's highest id and then for its sequence's `last_value`, as pg_dump does. Nine overlapped a drain, and the other two came within seconds of the autopilot's
handing a leader on. That fits `reader_of_a_sequence_is_aborted_by_a_move`, whose script still showed its bug. The record does not say which of the two statements failed.

**Within the limits.** No busy tenant went more than 17 s without a commit, where a fault lasts up to 16 s, and every node was `up` within 19 s. With no crash at all the longest gap was 2.7 s.
Outside any fault, 19 requests outlasted a client's patience of 3 s, at five moments. That has not been explained.

**Not checked:** whatever the list marks so, two cells under chaos, and all that is later than 76e6c5e. That includes 019c732, which changes when an old disk waits.
Every loss of power here left `/dev/shm` as it was, so no node restarted without its proof for that reason.

## The check at 6c063a3, a short run
The same black-box check was run once on the release build, with new seeds, by someone who wrote none of the code. This commit has fixes for both failures of 76e6c5e
([TLS records](bugs/large-tls-record-hangs-libpq.md), [readers of a sequence](bugs/reader-of-a-sequence-after-a-move.md)), and neither showed again.
**No broken promise was found, but the check did not pass:** three clusters failed with `fault-not-tested`, because the run was too short for every kind of fault to come up on each.

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 627494 | about 354 s | 91 | 277,598 (259,793) | 17 | **failed:** `fault-not-tested` (8 kinds) |
| 6 nodes in 3 zones, with the autopilot and slow disks | 627495 | about 354 s | 103 | 177,890 (167,885) | 17 | **failed:** `fault-not-tested` (10 kinds) |
| 12 nodes in 2 cells | 627496 | about 354 s | 101 | 297,034 (277,003) | 18 | **failed:** `fault-not-tested` (7 kinds) |
| 5 nodes, with moves and no crash | 627497 | 177 s | 94 | 113,337 (105,525) | 18 | passed |

It was asked for 177 s, where the full check has 840 s; a cluster goes on for up to twice as long while some kind of fault has yet to work. Every kind came up on at least one cluster, but
no kind of crash, cut or disk fault more than once on any. The clusters ran side by side on 32 cores, after CI had ended, at a load average of 5 to 37, with a median of 24.
No busy tenant went more than 17 s without a commit (2.7 s with no crash), and every node was `up` within 8 s.
That the two old failures stayed away is weak evidence: they came 2 and 11 times in a run about three times as long, on a busier machine. Chaos was not part of this run.

## The check at 03bfeef
The same black-box check, against [the same list](promises-at-371472b.md), was run once at full length on the release build that CI had just passed, with new seeds, by someone who wrote none of the code.
**All four clusters passed: no broken promise was found.** Every kind of fault that a cluster allows worked on it at least once, and nearly all of them twice.

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 510584 | 842 s | 203 | 405,005 (372,715) | 36 | passed |
| 6 nodes in 3 zones, with the autopilot and slow disks | 510585 | 855 s | 231 | 299,949 (275,946) | 37 | passed |
| 12 nodes in 2 cells | 510586 | 843 s | 247 | 399,523 (367,916) | 41 | passed |
| 5 nodes, with moves and no crash | 510587 | 847 s | 414 | 428,061 (399,295) | 87 | passed |

The clusters ran side by side on 32 cores, after CI had ended, while scripts of known bugs ran clusters of their own. The load average was 7 to 49, with a median of 37, and the machine was 37% idle.
No busy tenant went more than 17 s without a commit, where a fault lasts up to 16 s (2.6 s with no crash), and every node was `up` within 8 s. Neither failure of 76e6c5e showed, this time in a run of the same length, though on a less busy machine.
Another 94 orders ended in an error, which the check allows; 58 of them because the database had a move under way.

**Within the limits, but not explained.** On the cluster with no crash, 15 requests outlasted a client's patience of 3 s, at six moments. On the others none did, but during a fault or in the 5 s after it.
Ten, at three moments, were first reads of the bank's accounts. Each time the waits began just after that tenant's slow reader had, the longest took 5.5 s, and those that were not given up ended at about one instant. In two of the three no move of that tenant's rows had been ordered.
That fits a reader that is not declared `READ ONLY` and holds the serial lock or update locks while it pauses ([contention.md](../docs/contention.md)), but the record does not say how it was declared, or what was waited for.
The other five were appends and one visit to the shop, during a drain or the tenant's merge but for one.
A later look at the record and the clients found a slow reader of the same tenant at all six moments. The check leaves half of its readers undeclared, and some pause for up to 4 s between statements.
On real processes, a reader of twelve accounts that paused for 1.5 s between its four queries kept transfers waiting for 6.1 and 6.2 s, the documented limit, where they otherwise took 0.1 s at most.
Declared `READ ONLY`, it delayed nobody. That this was the cause in the check is still an inference.

**Not checked:** whatever the list marks so, which includes rotten bytes, failing flushes, upgrades from formats 1 and 2, quotas, tokens and the short limits of P50. Chaos and the simulator were not part of this run.
It does not aim at the README's known issues, so its passing says nothing of them. The nodes' logs were searched only for panics.

## A search at f7406d8, where mechanisms meet
This was a search of what the earlier checks had not aimed at, on the release build, by someone who wrote none of it. The machine had 32 cores and a load average of 80 to 150, so the volumes are small.
**No commit was lost, and no row or index was wrong. Four bugs were found.** Three are fixed: [the latest backup could be passed over](bugs/latest-backup-was-replaced-in-mid-search.md), and neither a path that
[refuses connections](bugs/refused-link-had-no-detour.md) nor one that [drops large packets](bugs/path-that-drops-large-packets.md) got a detour. The fourth is a known issue: a late write to a bucket keeps a backup for good.

In each run, twelve writers in two databases held every answer against an exact model of their rows. An audit compared one snapshot with the models, and read it again through the indexes. One client of each database built
indexes (also concurrently, unique, partial and on expressions), retyped columns, rewrote tables and reloaded one. Another kept splitting, merging, cancelling and moving, also to random layouts with parents and copies.
Most faults struck within 0.3 s of a line in a node's log, such as "a move raises the fence" or "a move hands over". Each restored backup was audited too. The driver was a throwaway, and is not in the repository.

| seed | nodes | faults | commits | moves | changes of schema (concurrent indexes) | restores | outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 247819 | 4 | 14: power, cuts, pauses, full disks | 6,087 | 41 | 124 (22) | | passed |
| 378463 | 6 in 2 cells | 24 of those, and kills | 17,055 | 97 | 206 (42) | | passed |
| 795378 | 5, with more rows | 28: power, cuts, full disks | 9,843 | 43 | 91 (15) | 4, from a directory | passed |
| 595983 | 3, at 2 ms | 60: resets, one-way cuts, pauses, kills | 17,849 | 71 | 828 (146) | | passed |
| 566729 | 5 | 16: power, cuts, a kill | 26,090 | 12 cuts by the autopilot | 77 (18) | | passed |
| 717979 | 4 | 191 within links: bytes cut off, repeated, changed, dropped or stalled | 7,019 | 37 | 148 (31) | | passed |
| 130674 | 4 | 193 of a bucket: errors, lost answers, late requests, short reads | 7,528 | 54 | 175 (35) | 9 | a sound backup was called removed |
| 212181 | 6 in 2 cells | 908 of a bucket, and 41 of nodes and links | 22,180 | 89 | 314 (60) | 35 | a hold was left. The driver also took three failed backups of copies for failed restores |
| 391368 | 6 in 2 cells | 880 of a bucket, 246 within links, and 32 of nodes | 21,889 | 116 | 291 (48) | 40 | **twice no backup was listed,** and a hold was left |

Chaos passed five runs of eight minutes: on one cell with the seeds 397057956, 484786156 and 990154916, and on two with 252021990 and 892061060. They had 340 faults and 847,332 transactions (685,697 committed), and every node was `up` within 14 s.
A restore that was held up also met each of nine orders, such as a move, a drain and a suspension, and a backup met five. Every copy that was made was right.

With the three fixes, chaos passed six minutes on one cell (393263985) and on two (81818162). Seed 391368 then always found a backup, and restored 41. But it failed once more, on a copy that already had the rows
which the driver inserts after its audit, and which the audit does not allow for. A node had lost power three seconds before, so that insert's answer was probably lost; the driver kept no record that would show it.
To see whether such an insert is ever refused and yet applied, two more runs sent 123,292 that were acknowledged and 21 that got 40001, under faults of links and nodes (842107 on f7406d8, and 112256 with the fixes). Each was there exactly if it should be.

**Not searched:** splits that the autopilot makes for strain (it only cut again), a real S3 server, a directory for backups that fills or hangs, and cuts of single links between cells.

## The long checks at f7406d8
They had not been run since most of the fixes in [bugs/early.md](bugs/early.md). They ran side by side on 32 cores that others were using for builds, at a load average of 40 to 145, so the times and latencies say little.

| check | commit | took | outcome |
| --- | --- | --- | --- |
| `make regressions` | f7406d8 | 21 min | **9 of 314 missed,** each because a later fix hides the earlier. All nine are caught since 86f0928 |
| the same again | ce4cd8e | 17 min | **5 of 344 missed,** all through changes made after f7406d8. One entry has since been removed, and the rest mended. At 692d0a2 those and all the new ones were run, and 0 of 37 were missed |
| `make mutants`, in steps | f7406d8 | 41 min | all 48 found: 26 by seeds, 22 by stories |
| `make console` | f7406d8 | 2 to 3 min | **failed twice,** and passed with its processes at a higher priority and its data in memory |
| `make clients` | f7406d8 | 4 min | 30 of 30 |
| `make suites` | f7406d8 | 4 min | every score as in [compatibility.md](../docs/compatibility.md) |
| `make regress`, with PostgreSQL 15.20 | f7406d8 | 4 min | **8 of 41,138 statements differed** on each tenant. It passes with [their fixes](bugs/what-the-scripts-of-15-20-found.md), and one more known difference |
| `make pools` | f7406d8 | 3 min | no error, with 202 connections retired |
| `make siege` | f7406d8 | 43 min | no node ended, the largest took 1,052 MiB of 1,024, and the neighbour had no error. **48 of 209 trials took its p99 past 50 ms,** so the command failed |
| `make siege-of-disks` | f7406d8 | 6 min | none of 8 trials did harm |
| `make crash-points` | f7406d8 | 22 min | all 13 passed. The process grew past 22 GiB |
| `make upgrade` | e702755, with a first form of ce4cd8e's fixes | 22 min | from format 4 to 5, with all 441 acknowledged writes and no error |

**The planted bugs.** The script's own build and its check with no bug switched on were used. Then each bug had 45 s of seeds on one thread, and the stories only if those missed it. No story finds
`offer_taken_twice`, which a longer sweep found at seed 31 of `cells`. `reader_gives_way_twice` is found at seed 8 of `split`, and `survey_ignores_the_layout` at seed 520 of `sql`, where it shows as a lack of progress. All three seeds pass without their bugs.

**The console's** test of the autopilot waits for a node to be emptied, and none is while a tenant's p99 is 40 ms or more. At a like load 371472b emptied none either.

**The siege's** worst p99 was 1.5 s, in `cpu.regular_expression_of_a_whole_quota`. Twice more, alone, that gave 32 and 26 ms, where 371472b gave 96 and 955. The next worst was 368 ms. The latencies need a quiet machine.

## The check at 7f5ce5d
The same black-box check as at 03bfeef, against [the same list](promises-at-371472b.md), was run once at full length, with new seeds, by someone who wrote none of the code.
**No commit was lost and no answer was wrong, but the check failed: one reader was aborted though no node had failed** (P37).

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 16142 | 846 s | 181 | 174,977 (157,039) | 32 | passed |
| 6 nodes in 3 zones, with the autopilot and slow disks | 16143 | 849 s | 214 | 188,830 (172,164) | 35 | passed |
| 12 nodes in 2 cells | 16144 | 849 s | 230 | 315,524 (290,374) | 35 | passed |
| 5 nodes, with moves and no crash | 16145 | 843 s | 371 | 271,510 (255,269) | 75 | **failed:** `reader-aborted` (1) |

The clusters ran side by side on 32 cores that others were using. The load average was 72 to 165, with a median of 122, and the machine was 1% idle; at 03bfeef the median was 37, and there were 1.6 times as many transactions.
Every kind of fault that a cluster allows worked on it at least once.

**`reader-aborted`: a short reader got 40001, "the transaction was lost in a failover", during a drain.** It was not declared `READ ONLY`, and was sent as one query with its BEGIN and COMMIT. Its first `SELECT` was answered, and the error came
after 0.65 s. In that second two of its database's three partitions left the drained node. The cluster had 77 drains. **The cause is not known, nor whether it is new.** A handover waits only 100 ms for its readers to be confirmed
(`CONFIRMATION_MAX` in `transaction/src/transfer/handover.rs`, which is as it was at f7406d8) and then loses them, which would fit a starved machine. But that is only a reading. A throwaway driver moved the leaders of three partitions 379 times under 50,000 such
readers, with and without writers, also with round trips of 30 and 120 ms and with nodes that kept pausing for up to 0.2 s. It lost no reader, and none in a like run on f7406d8. It did not drain nodes.

**Within the limits.** No busy tenant went more than 18 s without a commit, where a fault lasts up to 16 s, or 20 s with a `fleet forget` (2.8 s with no crash). Every node was `up` within 15 s, where it was 8 s at 03bfeef.
Apart from the errors that the clients provoke, and lost connections, there were 3,157 of 40001, 58 of 40P01 and 36 of 40003, none of the last on the cluster with no crash. The longest transaction that wrote took 21 s, while a node was paused.
No log has a panic. Six nodes stopped by themselves, one in each fault of a full disk, and no other line is an error. Another 93 orders ended in an error, which the check allows; 53 of them because the database had a move under way.

**Not explained.** On the cluster with no crash, 11 requests outlasted a client's patience of 3 s (15 at 03bfeef), and on the others three did outside any fault. Nine of the 11 were the flooder's, all after its split into two partitions in the twelfth minute.
One more of its transactions then took 17.8 s to reach its COMMIT, while its other clients went on committing. That tenant runs above its rate on purpose.

**Not checked:** as at 03bfeef, and all that is later than 7f5ce5d.

### A second reading of changed checks
They were read, and not run.

| change | verdict |
| --- | --- |
| 86f0928, the stories | Stricter: each keeps its seeds and assertions, and two ask for more. One story and one unit test are new |
| 86f0928, `tests/mended-bugs` | Every entry remains, but some show less. Four take out two guards at once, so nothing shows that the test notices the loss of one. Three now name a new test, so nothing shows that `a_new_cell_reaches_the_root_without_the_node_that_founded_it` can still fail |
| ce4cd8e, `tests/regress/known.txt` | Looser by one pattern, for a query of `attoptions` of one table in one script. That columns' options are forgotten was documented at 371472b. The difference is excused, and not mended |
| 1615633, `a_backup_leaves_out_what_depends_on_temporary_objects` | Stricter, and covers the script that it replaces: the column, the type and the schema must be gone and 4,000 rows kept, whole and split. The old expectation stays for a backup of format 1. It no longer inserts into the table whose key was dropped |

## The check at 33624d9
The same black-box check, against [the same list](promises-at-371472b.md), was run once at full length, with new seeds, by someone who wrote none of the code.
**All four clusters passed: it found no lost commit, no wrong answer and no other broken promise,** in 1,459,968 transactions and 1,081 faults and orders.

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 889188 | 844 s | 219 | 406,015 (374,445) | 38 | passed |
| 6 nodes in 3 zones, with the autopilot and slow disks | 889189 | 841 s | 232 | 291,059 (268,985) | 38 | passed |
| 12 nodes in 2 cells | 889190 | 846 s | 232 | 374,293 (345,774) | 36 | passed |
| 5 nodes, with moves and no crash | 889191 | 846 s | 398 | 388,601 (364,074) | 82 | passed |

No reader was aborted in the last cluster's 81 drains. That does not prove [the fix](bugs/handover-outran-its-confirmation.md) for the failure at 7f5ce5d, which came once in 77 drains at a median load average of 122. Here the median was 45.

**Within the limits.** No busy tenant went more than 17.4 s without a commit (2.6 s with no crash), and every node was `up` within 9 s. The longest transaction other than a reader took 19 s, during a `fleet forget`, and the longest reader 27 s, across a pause and a lossy link.
Apart from the errors that the clients provoke, and lost connections, there were 3,672 of 40001, 57 of 40P01 and 41 of 40003, none of the last on the cluster with no crash.
No log has a panic. Six nodes stopped by themselves, as many as there were faults of a full disk, and no other line is an error. Another 101 orders ended in an error, which the check allows; 52 of them because the database had a move under way.

**Not explained.** All on the cluster with no crash, and none is a finding of the check. 17 requests outlasted a client's patience of 3 s (11 at 7f5ce5d), and one of the flooder's transactions took 11 s.
31 transactions got 40001 with "lost in a failover", and one order said that a node "was lost during the move", though no node had failed.

**Not checked:** as at 03bfeef, and all that is later than 33624d9. The README's known issues stay open: this check did not show them.

## The check at 3239a77
The same black-box check, against [the same list](promises-at-371472b.md), was run once at full length, with new seeds, by someone who wrote none of the code.
**No commit was lost and no answer was wrong, but two clusters failed: a node never came `up` again (P20, P51), and a reader was aborted though no node had failed (P37).** Both were then reproduced.
There were 1,071,090 transactions and 989 faults and orders. The load average had a median of 86 on 32 cores, and reached 104.

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 643260 | 825 s | 173 | 223,774 (204,362) | 33 | **failed:** `no-recovery` (2) |
| 6 nodes in 3 zones, with the autopilot and slow disks | 643261 | 846 s | 221 | 199,819 (182,143) | 36 | passed |
| 12 nodes in 2 cells | 643262 | 847 s | 225 | 335,014 (306,620) | 34 | passed |
| 5 nodes, with moves and no crash | 643263 | 843 s | 370 | 312,483 (292,935) | 75 | **failed:** `reader-aborted` (1) |

**`no-recovery`: after `wipe-two-forget`, the node that remained was never `up`.** It waited for "word from" the two forgotten disks, for 120 s, and for as long again after all nodes had restarted. Every database served meanwhile, and
its rows were right. That cluster had no further fault in its last two minutes of load. A restored copy had been dropped between the deaths of the two nodes. These steps showed it in three runs of three:

1. Node 1 is killed and forgotten, and comes back.
2. Node 2 is killed, a database is dropped, and node 0 is killed.
3. Both come back with empty disks, and are forgotten.

Without the first step, or without the drop, all came `up`. The `fleet forget` that the node then advises does not help. The cause is from reading. The dropped replica is kept while a node is silent, since one of its members was once forgotten
(`judge_drop`). A drop is recorded only for a partition that is older than a loss (`remove_partition`), so once the directory has been salvaged it never disowns this one. No salvage takes it, since it is not listed, and `Host::missed` counts it for good.

**`reader-aborted`: a reader got 40001, "the transaction was lost in a failover", during a drain.** It was 2.2 s old and had had one answer. Its database had committed nothing for two seconds, which ended as a slow reader did.
So [the fix](bugs/handover-outran-its-confirmation.md) for the like failure at 7f5ce5d did not end this. A throwaway driver showed it in each of four runs of 100 s. It kept moving the leaders of a table of twelve rows among three nodes,
under three clients that read two rows and then wrote them, eight short readers, and one that paused for 0.3 to 1.5 s after each of four queries.

| tenant | short readers | moves | short readers lost | slow readers lost, none declared `READ ONLY` |
| --- | --- | --- | --- | --- |
| two partitions, in two runs | not declared | 251 | 2 of 2,856 | 3 of 47 |
| whole | not declared | 190 | 0 of 2,839 | 4 of 24 |
| two partitions | `READ ONLY` | 125 | 0 of 14,708 | 1 of 23 |

Each was lost after its first statement, which in nine of the ten had waited for 0.18 to 4.1 s. With no other load, 36 readers outlived one to five moves. **The cause is not known.** A transaction that has passed the door
can still open at a leader whose drain has ended, since `Leader::anchor` does not look at that. But that is only a reading. [Five causes](bugs/reader-lost-with-a-later-leadership.md) have since been found and fixed.

**"Lost in a failover", with no failover.** This is what the last check left unexplained. The cluster with no crash had 55, the reader among them. Each came during a drain or a move of its database's leader, none was applied, and 49 were under a second old.
Every end of a leadership has this one message (`kv::Error::LeaderLost`), and counts as `failover` in `db explain`. Two ways to it were shown, with all nodes up:

- A transaction that has only read gives way to a handover after 40 ms, and cannot then write at its former leader. `BEGIN`, `SELECT`, a move of 0.2 s and `UPDATE` gave it three times of three, though nothing that was read had changed.
  Most of those that were looked at in the history fit that. [packing.md](../docs/packing.md) tells only of the next way.
- A writer that stays open is aborted by the thirteenth try, after 8.5 s (twice of twice). A split says "the database's rows have moved" instead.

The code 40001 is true, so P4 and P42 hold. **The words are not, which breaks P44:** a move is to have a message of its own.

**"Node N was lost during the move" is untrue too, if the node was drained.** `db move --wait` says that whenever the node ends up without a replica. It came once, on the cluster with zones, while that node was being drained and another was forgotten.
A drain of the target during a slow copy gave it twice of twice, with all nodes up. That the partition is elsewhere is true, and nothing is lost.
Once, too, `fleet drain` said that there was no node 6, during `stale-forget` of another node on the cluster with cells. That was not looked into.

**Within the limits.** No busy tenant went more than 20.2 s without a commit (2.5 s with no crash), and but for the failure above every node was `up` within 13 s. The longest transaction other than a reader took 25 s, during `restart-while-away`.
Apart from the errors that the clients provoke, and lost connections, there were 3,238 of 40001, 48 of 40P01 and 28 of 40003, none of the last on the cluster with no crash. There 17 requests outlasted a client's patience of 3 s, as at 33624d9.
No log has a panic. Four nodes stopped by themselves, in five faults of a full disk, and no other line is an error. Another 89 orders ended in an error, which the check allows; 47 of them because the database had a move under way.

**Not checked:** as at 03bfeef, and all that is later than 3239a77. The README's known issues stay open: this check did not show them.

## The clients and the suites at 992a1f4a
They ran once, side by side, at a load average of about 90. `scripts/clients` passed 30 of 30. **`scripts/suites` failed:** SQLAlchemy's scored 1,506 on the split tenant, and not 1,519.
Every other score was as in [compatibility.md](../docs/compatibility.md). One `DROP VIEW` in a teardown got 40001, and the twelve other failures follow from the view and the table that it left.

That teardown closes a connection with a temporary table, and on another asks the catalog for that table and then drops the view. If the closed session is cleaned up between those two, the drop gets 40001.
That this is what happened is inferred from the suite's code. With the order forced, it does so every time, whole and split, on 371472b and f7406d8 too. It is a
known issue, since mended. One more run of that suite on a split tenant scored 1,519, at 992a1f4a and at f7406d8.

## The check at d6e1c5da
The same black-box check, against [the same list](promises-at-371472b.md), was run once at full length, with new seeds, by someone who wrote none of the code.
**All four clusters passed, no commit was lost and no answer was wrong. But the record shows a broken promise that the check excused: a move to another cell aborts readers (P37).** It was then reproduced with no fault.
There were 1,517,740 transactions and 1,110 faults and orders. The load average was 27 to 85 on 32 cores, with a median of 57.

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 951723 | 847 s | 219 | 374,553 (344,929) | 38 | passed |
| 6 nodes in 3 zones, with the autopilot and slow disks | 951724 | 847 s | 253 | 285,825 (264,090) | 38 | passed |
| 12 nodes in 2 cells | 951725 | 846 s | 247 | 407,116 (376,979) | 38 | passed |
| 5 nodes, with moves and no crash | 951726 | 842 s | 391 | 450,246 (420,816) | 80 | passed |
| afterwards: 12 nodes in 2 cells, with `move-cell` alone | 951727 | 150 s | 27 | 70,290 (66,304) | | **failed:** `reader-aborted` (14) |

Neither failure of 3239a77 showed. All were `up` after both faults of `wipe-two-forget`, and the cluster with no crash lost none of 55,780 readers, in 79 drains. Each had come only once, so that is weak evidence.

**`reader-aborted`: readers get 40001, "the transaction was lost in a failover", when their database moves to another cell.** On the cluster with cells, 4 of 17 such moves lost six readers. Three of those began and ended while all nodes were `up`.
The check excuses a reader during any fault and for 5 s after it, and its cluster with no crash has one cell, so it hardly ever judges this. With no fault, 8 of 27 moves lost readers.
It needs no load. On six idle nodes in three zones and two cells, `BEGIN`, `SELECT`, `db move --cell 1 --wait` and `SELECT` gave it in the first move of 6 of 9 new clusters, and in none of 13 later moves.

The log of such a move shows the leader being swapped out first, and handing over 66 ms later, with two replicas still to move. The rest is from reading. `Goal::next_change` invites only a node that is alive, which a node of another cell is not until it has been heard.
If the first is in the leader's zone, only the leader can make way for it. The other voters are then not the goal, so `blocks_swap` hands over at the next tick, with no drain. `approach` looks for such a swap only before its loop.
This is a sibling of [the move with another goal](bugs/move-with-another-goal-lost-readers.md). That all 14 readers of the loaded run were lost in this way was not shown.

**Other readers that the check excused.** Two were lost 0.8 s after a cut link had healed, as its detour was closed for being "no longer needed", though no node failed. A link that breaks loses readers too, which [compatibility.md](../docs/compatibility.md) does not say.
One got "the database's rows have moved" at a node whose cut of 16 s had healed 0.4 s before. **That is not explained.**

**Known issues that showed.** On the cluster with no crash, 45 writers were told of a failover, each during a drain or a move of its database (P44). On two other clusters, four sessions that take advisory locks were ended outside any fault; which move ended each was not traced.

**Within the limits.** No busy tenant went more than 17.1 s without a commit (2.3 s with no crash), and every node was `up` within 13 s. The longest transaction other than a reader took 17 s, during `restart-while-away`.
Apart from the errors that the clients provoke, and lost connections, there were 3,619 of 40001, 51 of 40P01 and 40 of 40003, none of the last on the cluster with no crash. Every outcome that was asked for at the end was settled.
No log has a panic. Six nodes stopped by themselves, one in each fault of a full disk, and no other line is an error. Another 90 orders ended in an error, which the check allows; 53 of them because the database had a move under way.
On the cluster with no crash, 12 requests outlasted a client's patience of 3 s (17 at 3239a77), and one of the flooder's transactions took 8 s. Those were not looked into.

**Not checked:** as at 03bfeef, and all that is later than d6e1c5da. The check does not aim at the README's other known issues.

## The long checks at a5fe910
They ran side by side on 32 cores, at a load average of 70 to 160, so the times and latencies say little. What came later changes how a cell's turn to return ends, how a shrinking is taken back,
what a node remembers of another cell's drops, and whose tombstone a replica believes. Only those in the last section were repeated on that.

| check | outcome |
| --- | --- |
| `make regressions` | all 422 tests fail without their fixes |
| `make mutants` | all 48 found: 33 by at most 20 s of seeds, and 15 by the stories, which were run only for those |
| `make model` | all 18 passed, in 29 minutes |
| `make crash-points` | all 13 passed |
| `make chaos` | no promise broken, on one cell (seed 781716964) and on two (seed 3305462762), in five minutes each |
| `make demo`, `make upgrade` | passed, the second with all 488 acknowledged writes and no error |
| `make clients` | 30 of 30 |
| `make suites` | **failed:** SQLAlchemy's scored 1,514 on the split tenant, and not 1,519. One test got 40001, and four then found what it had left. That fits the known issue in the section on 992a1f4a, and was not traced |
| `make siege` | no node ended, the largest took 1,099 MiB of 1,024, and the neighbour had no error. **11 of 209 trials took its p99 past 50 ms,** to 135 at worst, so the command failed |
| `make siege-of-disks` | none of 8 trials did harm |
| the 108 scripts of the bugs of 371472b, once | 106 passed. `two_of_five_nodes_lost` is a known issue, and `replicas_differ_for_good_after_two_old_disks` cannot tell, as before |

**Seeds.** None failed of 12,800 at d6e1c5d, 4,800 at a5fe910 and 6,400 at 9b48911. Together that is 11,200 of `sql`, 8,000 of `cells`, and 1,600 each of `split`, `churn` and `kv`,
where 50,000 and 20,000 were to be run. **Not run:** `make console`, `make compare`, `make shops`, `make regress`, `make pools`, `make fuzz` and `make s3`.

## Tests that failed by chance, and whether they are still as strict
Judged by someone who wrote none of the changes. The counts of failures are those of the commits' messages.

| change | what failed, and why | verdict |
| --- | --- | --- |
| 3f0da439, the node's tests | A data directory was still locked in 3 runs of 30: a child that another test had forked held its files | As strict. Only which tests run together has changed |
| bb984931, pauses | SIGSTOP takes a moment, so a node could still write to a disk that was being copied, or answer | As strict, and the fault is now sure to have begun. Two tests in `cells.rs` still send the signal without waiting, and neither needs to |
| bb984931, the busy port | A child could keep the port of the round before, which was then the one named | As strict: the same three ports and checks, in another order |
| 7f85345d, four tests of moves | The move had ended before its fault, in 2 runs of 17 and in 1 | As strict: an open write holds back only the handover. In four trials with it and four without, the drop came with 2 of 40,001 rows copied. On a slow machine a fault may now meet a move that waits, where it met none |
| 19c396f7, pgbench | Logins used up the one second, so a run had no transaction | Stricter: the same 64 clients, nine runs and checks of the balances, and all 3,200 transactions of each run are demanded |
| d1283957, the former root | The token had not reached the other cell before the kill, and the last look could find no leader | As strict: it still fails with either half of its fix taken out. A database that was dropped would not come back, so to repeat the last look hides nothing |
| d6e1c5da, four tests | Not chance: each passed without its fix | Stricter, since no assertion went. Three now fail without their fixes. **The fourth still passed, and is now mended:** `skip_locked_gives_the_rows_of_a_span_that_was_undone` locked its jobs first or last, and a span covers neither. It now fails without its fix |

On a busy machine the node's tests then passed ten times of ten, and pgbench's three of three. The four tests of moves, those of the busy port and the former root, and three that pause a node passed five times of five.

## The check at 1537b9de
The same check, against the same list, was run once at full length, with new seeds, by someone who wrote none of that commit. **All four clusters passed, no commit was lost and no answer was wrong.**
There were 971,795 transactions and 983 faults and orders. Other checks ran beside it, so the load average was 64 to 261 on 32 cores, with a median of 211.

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 980162 | 844 s | 186 | 253,854 (230,587) | 33 | passed |
| 6 nodes in 3 zones, with the autopilot and slow disks | 980163 | 848 s | 220 | 188,162 (171,177) | 34 | passed |
| 12 nodes in 2 cells | 980164 | 850 s | 225 | 268,067 (248,829) | 39 | passed |
| 5 nodes, with moves and no crash | 980165 | 845 s | 352 | 261,712 (245,456) | 72 | passed |

**Within the limits.** No busy tenant went more than 18.2 s without a commit (2.7 s with no crash), and every node was `up` within 6 s. Apart from the errors that the clients provoke, and lost connections, there were 3,171 of 40001,
48 of 40P01 and 24 of 40003. Every outcome that was asked for at the end was settled. No log has a panic. Six nodes stopped by themselves, one in each fault of a full disk, and no other line is an error. Another 85 orders ended in an error, which the check allows.

**What the check excused.** The cluster with no crash lost none of 30,034 readers, but 39 writers there were told of a failover during a drain or a move (P44), and 27 requests outlasted a client's patience of 3 s.
Sessions that take advisory locks were ended there too, four of them outside any drain; what ended those was not traced. The other clusters lost 512 readers, during faults or just after them. One was lost with all nodes `up`, 2 s after a cut had healed
and during a move to another cell, which fits the end of a detour and was not traced. Three got "the database's rows have moved" during `cut-at-random` or as it healed. As at d6e1c5da, that is not explained.

**Not checked:** as at 03bfeef, and all that is later than 1537b9de, such as 8d44e8d7. No fault here has forgotten nodes take a drop by themselves. [A separate attack did, and lost databases](bugs/survivor-obeyed-a-forgotten-drop.md).

## Three checks at 8dfa4ae0
The same black-box check, against [the same list](promises-at-371472b.md), was run three times at full length, with new seeds, by someone who wrote none of the code.
**No commit was lost and no answer was wrong. But two runs failed, in the same way: a node on an old disk never came `up` (P7, P51). And the end of a detour aborts readers, which the check excuses.** Both were reproduced, and are known issues now.
There were 3,387,727 transactions and 3,032 faults and orders. Other work shared the 32 cores: the load average had medians of 97, 174 and 195, and reached 262.

| cluster | seed | load for | faults and orders | transactions (committed) | backups judged | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 849262 | 653 s | 157 | 279,240 (255,935) | 30 | **failed:** `no-recovery` (2) |
| | 871493 | 849 s | 210 | 281,354 (258,142) | 36 | passed |
| | 737924 | 795 s | 177 | 237,982 (219,377) | 31 | **failed:** `no-recovery` (2) |
| 6 nodes in 3 zones, with the autopilot and slow disks | 849263 | 841 s | 246 | 255,384 (233,996) | 37 | passed |
| | 871494 | 844 s | 224 | 224,245 (204,787) | 34 | passed |
| | 737925 | 843 s | 204 | 181,018 (165,072) | 31 | passed |
| 12 nodes in 2 cells | 849264 | 851 s | 239 | 417,969 (385,091) | 36 | passed |
| | 871495 | 850 s | 226 | 325,590 (300,662) | 37 | passed |
| | 737926 | 848 s | 221 | 231,195 (211,756) | 37 | passed |
| 5 nodes, with moves and no crash | 849265 | 840 s | 413 | 394,890 (368,992) | 86 | passed |
| | 871496 | 844 s | 378 | 322,494 (301,495) | 75 | passed |
| | 737927 | 842 s | 337 | 236,366 (222,710) | 69 | passed |
| besides: 12 nodes in 2 cells, with `move-cell` alone | 871497 | 150 s | 18 | 57,838 (54,151) | | passed |

**`no-recovery`: a node that returned on an old disk waited for "the latest disks" of itself,** after `stale-forget` and after `killall-restore`. Every database served meanwhile, and its rows were right.
Both times that node had been the one left by a `wipe-two-forget`, under two minutes before, and had then salvaged one more partition by itself, as it does [one that no record lists](bugs/unlisted-replica-kept-a-node-down.md).
Such a partition keeps its one voter, which on an old disk waits for an operator (P13 in `rejoin.rs`). The logs do not name the partition. In the first run a database was dropped between the two deaths; in the third, 4 s before the first.
With no load, a drop between the deaths and then an old disk showed it in three runs of three, and in neither of two without the drop. A restart did not help, and the `fleet forget` that the node advises did ([since mended](what-erases-a-replica.md)).
Those two clusters had no further fault, so their rows were not read again after a last restart of all nodes.

**Readers get 40001 as a detour is closed,** up to 3 s after a cut has healed, with all nodes `up`. [compatibility.md](../docs/compatibility.md) allows that only if a node fails or stops. Six were lost at that instant, and two more that were open across it.
With no load it showed in four runs of four, and in neither of two in which the cut stayed ([mended since](resuming-links.md)).

**The finding of d6e1c5da did not show.** With `move-cell` alone, none of 6,460 readers was lost in 18 moves. The 14 that were lost during such a move in the full runs all met another fault too.
The clusters with no crash lost none of 113,859 readers, in 233 drains.

**Known issues that showed.** With no crash, 133 writers were told of a failover, each during a drain or a move of its database (P44). Sessions that take advisory locks were ended outside any fault; which move ended each was not traced.

**Within the limits.** No busy tenant went more than 18.9 s without a commit (2.7 s with no crash). The longest transaction other than a reader took 20 s, during a `fleet forget`.
Apart from the errors that the clients provoke, and lost connections, there were 9,038 of 40001, 159 of 40P01 and 60 of 40003, none of the last with no crash. Every outcome that was asked for at the end was settled.
No log has a panic. Nodes stopped by themselves 16 times, in 17 faults of a full disk, and no other line is an error. Another 230 orders ended in an error, which the check allows; 124 of them because the database had a move under way.

**Not explained,** and no finding of the check. All nodes were `up` only 27 s after one `wipe-two-forget` (seed 737924), where the others took under 5 s. The five partitions of a database that had just been split committed on one replica for 10 s and on two for 10 s more, until their repair was tried again. With no crash, 28 requests outlasted a client's patience of 3 s.

**Not checked:** as at 03bfeef, and all that is later than 8dfa4ae0, the changes to how drops are obeyed among it. The check does not aim at the README's other known issues.

## Two checks at 4b1edb38, and one at 1537b9de
The same black-box check, against [the same list](promises-at-371472b.md), was run three times at full length, with new seeds. The records were read by someone who wrote none of the code.
**All twelve clusters passed, no commit was lost and no answer was wrong.** But 4b1edb38 [could erase a live database](bugs/salvage-forgot-a-drop.md), and was undone. **Two passes did not find that:** this check never has forgotten nodes take a drop by themselves.
So it says as little of the fix in 1537b9de. There were 2,935,383 transactions and 2,992 faults and orders. The load average had medians of 176, 210 and 220 on 32 cores, and reached 264.

| commit | cluster | seed | faults and orders | transactions (committed) | backups judged |
| --- | --- | --- | --- | --- | --- |
| 4b1edb38 | 3 nodes | 638566 | 207 | 288,295 (264,608) | 34 |
| | 6 nodes in 3 zones | 638567 | 227 | 218,328 (199,871) | 35 |
| | 12 nodes in 2 cells | 638568 | 224 | 287,904 (264,964) | 36 |
| | 5 nodes, no crash | 638569 | 359 | 294,270 (276,222) | 76 |
| 4b1edb38 | 3 nodes | 398012 | 197 | 226,270 (206,770) | 35 |
| | 6 nodes in 3 zones | 398013 | 225 | 190,435 (172,632) | 34 |
| | 12 nodes in 2 cells | 398014 | 214 | 229,205 (211,005) | 34 |
| | 5 nodes, no crash | 398015 | 356 | 228,881 (216,025) | 73 |
| 1537b9de | 3 nodes | 980162 | 186 | 253,854 (230,587) | 33 |
| | 6 nodes in 3 zones | 980163 | 220 | 188,162 (171,177) | 34 |
| | 12 nodes in 2 cells | 980164 | 225 | 268,067 (248,829) | 39 |
| | 5 nodes, no crash | 980165 | 352 | 261,712 (245,456) | 72 |

One more run at 1537b9de (seed 534851) was stopped within two minutes, to spare the machine, and was not judged.
The `no-recovery` of 8dfa4ae0 did not show, in five faults of `wipe-two-forget`. At 1537b9de that is chance, since its fix is undone.

**Known issues that showed.** Three readers got 40001 with all nodes `up`, under 3 s after a cut had healed and within 0.3 s of a detour's end (P37); one of them at 1537b9de, during a move to another cell. With no crash, 111 writers were told of a failover, each during a drain or a move of
its database (P44), and 17 sessions that take advisory locks were ended, each having lived through a drain or a move of its database. Those clusters lost none of 87,674 readers, in 224 drains. The other 1,544 readers that were lost all met a fault.

**A planned move is called a failover to an operator too (P44).** Once, with no crash (seed 638569), `db split --by workload` failed with 503 and "the transaction was lost in a failover", during a drain. A split that was ordered 1.4 s later worked.
By reading, `Backend::cut` passes on the error of `read_schema`, so the cause is that of the known issue, in which a planned move was called a failover. It was not reproduced.

**Not explained,** and no finding of the check. Four readers got "the database's rows have moved" during `cut-at-random`, or 0.1 s after it had healed, as one did at d6e1c5da. Thirteen got "the transaction was aborted" during a fault.
Two at 1537b9de (seed 980164) were lost during a one-way cut of nodes that were neither their own nor, as `db show` had it, their replicas'. With no crash, 45 requests outlasted a client's patience of 3 s.

**Within the limits.** No busy tenant went more than 20.7 s without a commit, during `restart-while-away` (3.2 s with no crash), and every node was `up` within 15 s. The longest transaction other than a reader took 20 s.
Apart from the errors that the clients provoke, and lost connections, there were 10,131 of 40001, 162 of 40P01 and 87 of 40003, none of the last with no crash. Every outcome that was asked for at the end was settled.
No log has a panic. Nodes stopped by themselves 18 times, in 18 faults of a full disk, and no other line is an error. Another 252 orders ended in an error, which the check allows.

**Not checked:** as at 03bfeef, and all that is later than 1537b9de, which includes the change to `hear_of_drop` in 8d44e8d7. Only one of 50 moves to another cell met no fault. The check does not aim at the README's other known issues.

## The check at 1f238b1, the last change to the product
The same black-box check was run once at full length, by someone who wrote none of the code. **All four clusters passed** (seeds 783278 to 783281), with 1,690,082 transactions and 1,095 faults and orders,
at a load average of 16 to 77. No tenant went more than 19.5 s without a commit (2.9 s with no crash). Only the checker's own verdict and summary were reported, and not a reading of what it excuses.
That `no-recovery` did not show is chance: [its bug](bugs/salvage-forgot-a-drop.md) is open.

On the same code, `make regressions` found all 429 tests to fail without their fixes. Of the scripts of 371472b's bugs, those of steps 1 and 2 ran once more, with the same outcome as at a5fe910.

## Dropping, setting aside, and giving up a cell
Short runs on real processes, by someone who wrote none of these features, on four cores of a busy machine. Most were of their branches, merged just before they landed. **No run lost a commit of a live database.**

| what | outcome |
| --- | --- |
| 3 runs of 70 to 100 s: drops and undrops inside splits, moves and backups, beside purges, kills, pauses and empty disks; one with two cells | every acknowledged row came back, the replicas were alike, and no file had a purged row. The one with cells found the third item below |
| `chaos` with its new drops: 3 nodes with kills, pauses and power loss; 6 in two cells with the whole deck | 69 faults, 69 undrops, 24 purges, 80 backups removed; passed. An earlier run with two cells failed only at its last step, since it was given a binary that had no `fleet verify` |
| A cluster mixed with 686a2d9a: purges at either build, nodes put back after they had rewritten their logs, and the upgrade, twice | passed |
| A salvage beside dropped databases, and a restore of every file that was set aside, by this build and by 686a2d9a | all 46 files of databases restored, with the commits that had been given up. The list showed a dropped database as `NAME~ID`, which is mended |
| A cell given up in mid-move, by this build and by 686a2d9a, that then returns; a drop in mid-restore | it stayed out, and the 12 files that were tried restored |
| 17 siblings of the mended SQL cases, and 6,000 random files for `COPY`, beside PostgreSQL 15 | `pg_typeof` of a whole row is `record`, as the manual says. One file differed: a `\.` after an escaped carriage return, in mid-line, ends PostgreSQL's data and gets 22P04 here |
| The simulator on the merged build: 100 seeds of `kv`, 40 of `split`, 25 of `sql`, 40 of `cells`, 6 each of `garbled` and `churn` | passed |

**What failed.**
1. [A database of three days that had just been resized was purged early](bugs/grown-database-was-purged-early.md). It is mended.
2. **Open:** on disks of 400 MB, a loop that creates, fills 40 MB and drops got 53100 in both of two runs, and 686a2d9a did not in one. Purged rows give their room back late, and in between
   no room seems free, so a creation also purges the customer's other young dropped databases, even one of 1 MB. On disks of 900 MB neither happened in 23 rounds.
   [The purge of a small one](bugs/small-database-was-purged-for-room.md) is mended, and the 53100 is a known issue.
3. **Open:** a drop inside a move between cells returned while sessions went on committing, for up to 0.7 s, in seven tries of seven. Those commits are kept. The manual now states this and the last.

**The fault tests that changed** were read against the former ones.
- Since backups are kept by age, `chaos` and two end-to-end tests removed none. They do again.
- The race of a commit with a shrinking waits half a second longer before it reads the quota. The test was wrong: the manual promises "within a few seconds", and it had waited for less than a round of the census.
- The stories of a second count, of a cell's return and of believing tombstones went with their code, and those of the new rules keep the faults. Three that wanted a lost database to stay hosted now also take a readable file.
- One was less strict: no story had the last holder of a retired partition silent while a forgotten replica returns. It is back, with a merge in place of the drop:
  `a_forgotten_replica_of_a_merged_partition_outlasts_the_silence_of_its_last_holders`.

**Not run:** the long black-box check, a whole day's retention, DNS after an undrop, a bucket, races of a resize, `SKIP LOCKED`, and a replica that really differs.
By reading, an undrop and a second drop begin a new day, so a customer who does that daily can keep one more quota's worth each day.

**A second reading,** by someone who wrote neither change.
- f2b2461a is as strict or stricter. The two tests with `--keep 1` now wait for a real removal, and `chaos` keeps every check. It counts removals but does not require one,
  and takes any error, even a fault's, as the refusal of an undrop after a purge.
- The stories of cells in 5e501c1d keep their faults, and are as strict about names, logins and tokens. They are **weaker about rows**: where they read a returned cell's rows, they now ask only that some
  file was set aside, which might be the directory's. One end-to-end test restores such a database, with no move under way. Two cells that return at once are played 12 times, and were 144 in the like stories.
- The code that two removed edits guarded is still there. That of `returned_database_stays_dropped` now serves an undrop, and had no test: it has a story again.
  That of `stray_is_told_to_stay` (`is_here` in `reconciler.rs`) has no edit, and no story that is known to need it.

## The checks at 8a8f1176 and d6db4e5d
The black-box check was run once on each, at full length and with new seeds. The records were read by someone who wrote none of the code. **All eight clusters passed, no commit was lost and no answer was wrong.**
8a8f1176 was built with the `quick` profile, and ran two clusters at a time, each on six busy cores. It is earlier than the checksums of replicas, the fix of SHADOW-4, batching by load, serial locks by key,
the planner's samples and the spreading of names. d6db4e5d has them all. It was a release build, and ran four clusters at once on 32 cores, at a load average of 50 to 80 when that was looked at.

| commit | cluster | seed | faults and orders | transactions (committed) | backups judged |
| --- | --- | --- | --- | --- | --- |
| 8a8f1176 | 3 nodes | 876612 | 191 | 261,951 (240,237) | 34 |
| | 6 nodes in 3 zones | 876613 | 215 | 214,657 (197,146) | 32 |
| | 12 nodes in 2 cells | 876614 | 214 | 252,064 (232,721) | 38 |
| | 5 nodes, no crash | 876615 | 250 | 200,936 (188,868) | 59 |
| d6db4e5d | 3 nodes | 774239 | 191 | 396,620 (366,138) | 35 |
| | 6 nodes in 3 zones | 774240 | 199 | 303,015 (280,775) | 36 |
| | 12 nodes in 2 cells | 774241 | 231 | 404,521 (374,059) | 38 |
| | 5 nodes, no crash | 774242 | 265 | 354,096 (332,055) | 66 |

8a8f1176 still had the loss that SHADOW-4 mends, and **its pass did not find that.** So the later pass says little of the fix.

**Not explained,** and no finding of the check.
- At 8a8f1176, with no crash (seed 876615), **one statement of the flooding tenant got no answer in 25 s,** when its client gave up. Its transaction had begun, it wrote only that client's own rows, and a node was being drained.
  The tenant's other clients went on, and none of their transactions took over 0.9 s. The check excuses a client with less than 90 s of patience. It may be a lost waking or a lost reply, and no cause was found.
  It did not show at d6db4e5d, nor in 133,000 like transactions with no fault on two builds with batching, whose slowest took 150 ms.
- All nodes were `up` only 36 s after a `wipe-two-forget` at 8a8f1176, and 17 s after one at d6db4e5d. There, one `cut-one-way` also took 12 s.
- At d6db4e5d, one reader got "the database's rows have moved" during a fault, and one "the transaction was aborted". With no crash, 19 requests outlasted a client's patience of 3 s (33 at 8a8f1176).

**What it excused at d6db4e5d.** It lost 568 readers: 566 during a fault, two just after one, and none with no crash. With no crash, 23 writers were told of a failover (P44).
At least 82 sessions were ended to even out a split tenant's connections. The check excuses any of them that takes advisory locks; those 17 each heard of it within 2 ms of beginning a request, so they seem to have held none.
No busy tenant went more than 17.2 s without a commit (3.0 s with no crash), and the longest transaction other than a reader took 16.6 s, during a pause.
There were 3,394 of 40001, 38 of 40P01 and 39 of 40003, none of the last with no crash. No log has a panic. Nodes stopped by themselves six times, in six faults of a full disk, and no other line is an error.
Another 82 orders ended in an error, which the check allows, most because a move was under way. Of 8a8f1176, only the last two clusters' records were read.

**Aimed at the new mechanisms.** Reading those five changes found no fault, no message or row of format 5 without its gate, and no fault test that was eased. These then ran on d6db4e5d, with three nodes:

| what | outcome |
| --- | --- |
| 22,517 random statements on 48 skewed schemas, beside PostgreSQL 15: 18 types, NULLs, descending, partial and unique indexes, `LIKE`, order with limits, prepared statements, writes; whole and split | no difference, nor in 26,743 on the planner's branch. Both refused 520 of them, for an ambiguous name |
| 904 chosen statements, whole and split: one plan under other search paths, time zones and temporary tables; DDL inside a transaction; keys that are deferred, dropped or added; other kinds of index | no difference. Domains and `citext` are refused, and were left out |
| 24 clients that would show a phantom in a `LIKE` range or at the end of an index, an orphan under a foreign key with two indexes, or a lost increment, through splits and kills; also cut by customer with descending indexes | 56,000, 32,000 and 26,000 commits. Every invariant held, and the replicas were alike |
| The same while a cluster of 686a2d9a rolls to this build, back, forward again, and is upgraded | 37,000 commits; passed |

Those clients collide on purpose, and were slow at times. A transaction took up to 11 s, as it did at 8a8f1176, and a split or merge of 10 MB up to 50 s, as did one on 686a2d9a.
A table of purchases whose ids the clients choose was cut by id and not by customer, with ascending or descending indexes, so every transaction that listed a customer's purchases crossed partitions.

**Not run here:** `make chaos`, `make regressions`, `make mutants`, `make clients`, the scripts of earlier bugs, and new seeds of the simulator. Nothing was added to `chaos` for the new mechanisms.
SHADOW-4 and the sparing of small dropped databases (DROP-5) were only read. Nothing forced RocksDB to refuse a write that is applied in place, or showed that a node was busy enough to batch. Names were not tried in a mixed cluster.

## The other checks at d6db4e5d
These were run by an author of the batch, with the release build, on a busy machine. The server has since changed only in the examples of its help.

| check | outcome |
| --- | --- |
| `make upgrade`, from the binary of 686a2d9a | passed: no broken promise, 77 splits and merges, all 2,362 writes of its own ledger |
| `chaos` for 240 s, six nodes of one core sharing six cores, 24 clients a tenant | 33 faults, no broken promise |
| 400 new seeds each of `kv`, `split`, `sql`, `cells` and `churn`, from 1200000 | **one failed,** below |
| the scripts of earlier bugs | 102 passed, and one could not tell. That one expects each new database in one cell, and dropped ones now count toward a cell's load. A copy with more databases in the other cell passed |
| `make regressions`, at 932dd8e4 | 408 failed without their fix, and **nine were missed:** a second defence hid eight, and one named a story that had gone. After 76e558f2 those nine and seven newer ones were caught |
| `make clients` | 30 of 30 |
| `scripts/demo`; pgbench on the Debian package, and on `cargo install` from a git URL | passed. 1,000 prepared clients did not hang there. `cargo install` does not read `.cargo/config.toml`, so that binary lacks the allocator's settings |
| `scripts/neighbours scanning` | [no worse](batching-by-load.md) |

**`churn` seed 1200216 makes no progress, and is not mended.** A disk was replaced by an empty one and left its partition. A late order then added the former identity again as a learner, and 0.2 s later all six machines
crashed. With no proof of their disks, the voters wait for word from that learner, and advise `fleet forget`, which the simulator does not run there. Nothing was lost. We read the trace, and did not confirm the cause by a
story. The same workload on 686a2d9a failed on one seed of 2,400 (1200434, "could not repair tenant 0"), which was not read.

Not run: `make mutants`, `make siege`, `make shops`, `make suites`, `make pools`, `make console`, `make model` and `make crash-points`.

## The checks at da2049c0
That batch brought format 6: commit timestamps, carried transactions, the incremental mover, key maps, functions and triggers, and the archive. After it came two fixes, of `ALTER SEQUENCE` and of operators in dumps.
**The black-box check was repeated only in part after those.** It was started by one of the batch's authors. What it excuses was not read.

| check | build | outcome |
| --- | --- | --- |
| the black-box check, seed 20270108, four clusters | da2049c0, quick | passed: 1,412,823 transactions, 847 faults, longest gap 16.6 s |
| `scripts/upgrade`, from the binary of 686a2d9a | the same | passed |
| the black-box check again, for 240 s, seed 20270208 | the shipped one, with both fixes | the cluster of moves passed. The other three had not ended after 400 s, and were interrupted without a verdict |
| `chaos` for 150 s | the shipped one, with both fixes | 27 faults, no broken promise |
| 200 new seeds each of `kv`, `split`, `sql`, `cells` and `churn`, from 2600550 | quick, with both fixes | none failed. A first try of `sql` and `cells` was stopped after 110 s |
| the scripts of earlier bugs | the shipped one | 120 of 124 passed. Names of other cells still lead astray under load, and idle tenants still keep dead log. Two could not tell: one as before, and one that needs more than the 200 s that it was given |

**Aimed at the new mechanisms,** by two testers who wrote none of them, in runs of a few minutes. No confirmed data was lost. They covered the mover (28,000 commits beside PostgreSQL through 52 orders for layouts),
snapshots under clock jumps, unique keys, triggers, GIN, some 360 planned moves and 56 restored moments. Moves and restores had only five minutes. They found [two ways to repeat a sequence's
values](bugs/altered-sequence-keeps-its-counter.md), which are mended, and the smaller things that now head "Without a test" in the known issues.

Not tried: a power loss during a fold, network cuts while a key map is built, `setval` while an anchor is unreachable, a replica that leads after ingesting a snapshot, kills during a restore or a rewind,
and idempotency keys across a planned move. Nothing was added to `chaos` for the new mechanisms.

**A review of changed fault tests found two weaker.** `a_node_has_one_batch_of_large_rows_on_its_way_at_a_time` no longer catches `large_batches_are_only_counted`, so `make regressions` will miss that.
`scripts/upgrade` no longer restarts nodes within a move, since moves wait for format 6. Neither is mended. The tests that carried transactions changed were not reviewed.

**Failures that came and went with the schedule, and were not traced:** `two_lost_cells_of_one_passage_that_return_at_once_both_stay_out` on two branches, and a story of a replica that differs on one.
`any_replicas_full_disk_refuses_growth_first_and_deletes_never` failed when INSERT loaded all partitions at once. That was taken out, but COPY still does so. We guess that each leader counts only its own pledges.

Not run: `make regressions`, `make mutants`, `make clients`, `make siege`, `make shops`, `make suites`, `make pools`, `make console`, `make model`, `make crash-points` and `scripts/neighbours`.

## The checks at ce6349e5
That batch brought format 7: restarts with proof, resumed links, roles, collations, searches that read around idle writers, and pages of marks. Someone who wrote none of it ran the first four rows, on a quick build and a very busy machine.
After it came a narrower rule for restarts with proof, and fixes of collations and domains.

| check | outcome |
| --- | --- |
| the black-box check, seed 124406709, four clusters | passed: 996,433 transactions, 832 faults, longest gap 16.4 s. Two more clusters of moves passed |
| `scripts/upgrade`, from the binary of 686a2d9a | passed: 2,325 writes, 78 splits and merges |
| `chaos` for 150 s, seed 2221303219 | 28 faults, no broken promise |
| the scripts of earlier bugs | 119 of 124 passed, and five could not tell. Two assume an earlier placement, and adapted copies pass. One needs a quiet machine, and one more time. In one a split took over 120 s |
| the black-box check again, for only 200 s, on the shipped binary with all fixes, seed 20270308 | 747,458 transactions and 381 faults broke no promise. **Three of four clusters still give FAIL,** for `fault-not-tested`: four to six kinds of fault did not come up in that time |
| 150 new seeds each of `kv`, `split`, `churn`, `sql` and `cells`, from 3700550, with the narrower rule | none failed. A first try of the last two was stopped after 500 s |
| `make regressions`, for the new edits and five that changes had touched | 32 of 33 failed without their fix. The other's story depended on the schedule, and is caught since that was mended |

**What the check excuses** was read for one cluster. Five transactions of under 0.3 s got "rows have moved", and five "was aborted", which the promises do not excuse. That is not traced.
Nor is the slow split: in three more runs its script's splits took 12 to 74 s, against 15 to 44 s on the guided build of 78224922.

**Aimed at the new mechanisms,** by two more testers, for an hour and for half of one:

| found | |
| --- | --- |
| [an old disk was proved by its repair](bugs/old-disk-was-proved-by-its-repair.md), and lost a commit | mended |
| so did a disk that a node had left under the released build, and [two disks that were given up](restarting-with-proof.md#two-disks-that-were-both-given-up), in three ways | mended; all four scripts pass |
| `lag` with a negative offset gave NULL under a `LIMIT` | mended |
| a database with a locale could not be backed up, and its `min` of `citext` was empty | mended |
| collations and domains' checks were dropped in rows and functions | mended in part; the rest is a known issue |

They found nothing in 14 runs of faults with 14,700 resumed links, some 4,000 histories with idle writers or across partitions, 111 splits and merges beside SQLite, and 1,100 statements on roles and the like.
Not tried: cells, replay beyond 64 MB, and moves of over 330,000 rows. Nothing was added to `chaos` for the new mechanisms.

**The review of changed fault tests.** The two that had become weaker are strict again. Three were eased along with the behaviour: a copy's pace now aims at 40 ms, a node beside other tasks is slow only if its tenants feel them,
and a queue at a popular row has no bound of 30 s, but all in it must commit. The story and the model of restarts with proof were changed after the review, to ask for a wait where they had asked for service.

Of 19 bugs that were planted in the mover, four were missed. Two stories were added for them, and they were not planted again.
Not run: all of `make regressions`, and `make mutants`, `make clients`, `make suites`, `make pools`, `make model` and `make crash-points`. `scripts/neighbours` settled nothing on the busy machine.

## The checks at 1de146b7, and of the work after it
They were run by someone who wrote none of the product, at a load average of 70 to 220. *The trial build* is a quick build of an unpublished merge of the later work, as it stood half an hour before it was finished.
It had the young transactions at a fence, wide batches of catch-up, the indexed lock queue, skip scans and huge pages, and also early rounds, which were then withdrawn. **The final build was not checked here.**

| check | build | outcome |
| --- | --- | --- |
| the black-box check, seed 227702, four clusters | 1de146b7, shipped | 612,580 transactions, 714 faults, no loss and no wrong answer. **The cluster of cells gave FAIL:** a node stopped unasked, and 44 probes found it gone |
| that cluster again, with its seed | the same | passed: 282,634 transactions, 213 faults |
| the cluster of moves for 400 s, seed 227706 | the same | passed: 117,423 transactions |
| the black-box check, seed 331907, only three nodes and moves | trial | passed: 657,168 transactions, 395 faults |
| `chaos --features`, for 100 and 330 s on six nodes, and 300 s in two cells | shipped | 90 faults. **All three failed** on the panic below, and two also on the old format. Nothing else was found |
| `chaos --features`, seed 1476996054 | trial | **failed** after 28 faults, on a move that did not end in 90 s. No answer was wrong |

The node that stopped logged an orderly stop, which only SIGTERM or SIGINT begins. An unrelated script had just then signalled a process id that it had saved earlier, and ids were being reused within minutes. We take that for the cause.

**What the check excuses** was read for the failed cluster and for seed 227706. With no crash, no reader was aborted, and the longest writer took 14 s. Two things that earlier checks left open are traced.
All 14 of "the transaction was aborted" followed another 40001 and a `ROLLBACK TO`, as documented. And 27 writers younger than half a second got "rows have moved", because a fence's eight tries are counted for the move and not for a transaction.

| found | |
| --- | --- |
| `count(*)` or `sum` under a condition on an exclusion constraint's column panicked | mended; it passes on the trial build |
| a node on an empty disk served for 0.4 s as before `fleet upgrade`: it refused a role's right password, `LISTEN` and `SET ROLE` | the same. Ten tries did not make such a node lead in that time |
| five clients whose transactions took 0.3 s lost four of them at each split | it passes on the trial build, whose fence waits for young transactions |
| a rewind brings a role's former password back, and `pg_xact_status` forgets earlier commits | now documented |
| 16 of 127 statements with volatile functions, `OFFSET` or `FOR UPDATE` differed from PostgreSQL, half of them only in the number of calls | 14 still do on the trial build |
| `db split --by workload` took 35 to 114 s for a small tenant with ten GIN indexes, in the run that was read nearly all before the move began. While connections were being reset, three of five such orders failed | open, and not traced |
| a regular expression that is invalid, such as `^qq(`, gives no rows and no error if an index has nothing under its prefix | open; seen on the trial build |

**The move that did not end** was the autopilot's new cut of a small tenant, and took 220 s. Another had taken 116 s on the shipped build. The likely cause is by design: the autopilot forces no fence while a session holds an advisory lock,
and the new clients nearly always hold one. That was read, and not confirmed by a run without them. The limit of 90 s was left as it is, so **`make chaos` can fail in this way, and has not yet passed a whole run with `--features`.**

**Nothing was found by these:**

| aimed at | |
| --- | --- |
| restarts with proof | 42 restarts while a zone was down, during creations, splits and moves. A machine that its node had left, started beside a laggard that had been emptied, put back, had lost power, or was new: each waited |
| resumed links | 987 resumptions under rows of 70 MB, large `COPY`s and results, and 112,800 notifications |
| the mover, with triggers, GIN and exclusion constraints | 74 changes of layout, 29 of them on the trial build, with power cuts and resets. 20,000 statements and three restores agreed with PostgreSQL |
| rewinding | 15 rewinds, with kills, cuts, pauses, splits, open sessions and idempotency keys |
| row security | 1,900 random queries whose conditions fail on hidden rows, and 90 chosen statements. None showed a hidden row |
| the planner | 8,300 random queries over unusual indexes, leaving out the panic. On the trial build, 1,900 more and 90 chosen ones |

**`chaos` has new clients and faults.** The clients come with `--features`, so that the runs in `make test` and `scripts/upgrade` keep their workload. Each check was made to fail:

| check | it failed when |
| --- | --- |
| a trigger's sums; no overlaps; hidden rows | the trigger, the constraint or row security was switched off |
| a GIN index agrees with a scan | PostgreSQL was told not to keep the index up |
| a slow reader has one snapshot | it ran on PostgreSQL, at its weaker levels too |
| an advisory lock has one holder | another session wrote without the lock |
| notifications come once, in order, and at all | one was repeated; one was left out; none was sent |
| `move-leaders` | the paused writer's session was ended |
| `kill-zone-and-restart-others` | it ran on 686a2d9a |

`reset-connections` has no check of its own. The last check that no advisory lock is left behind was not made to fail, nor were the reader, lock and listener of `move-leaders`.

**Changed tests** were read, and not run. The test of the cache's share keeps its bounds, but no longer shows by itself that the rows began on the disk; its run without shares limits what that can hide.
The two tests of locking cursors follow the new behaviour, and still ask for exact rows. The story of an upgrade is stricter. `sudden_start`, which has no faults, now inserts at one partition where it used twenty banks, and so asks less.

Not run: `scripts/upgrade`, the scripts of earlier bugs, `make regressions`, `make mutants`, `make clients`, `make model` and new seeds of the simulator. Not tried: rewinding across cells, and eviction on an overrun node.

## The checks at 03a1509a
Someone who wrote none of it ran them on the shipped binary, side by side on 20 cores, at a load average of 150 to 190 for most of the time. **They found no loss and no wrong row.**

| check | outcome |
| --- | --- |
| the black-box check, seed 580913, four clusters | passed: 690,862 transactions, 739 faults, longest gap 17.9 s |
| `chaos --features` for 300 s, seed 3939634271 | 33 faults, no broken promise |
| `scripts/upgrade`, from the binary of 686a2d9a | **failed without a verdict:** its 240 s of load ended before its last restarts and splits had |
| the same once more, with 400 s of load, as its message advises | passed: 1,830 writes, 80 splits and merges |
| the scripts of earlier bugs, 200 s each | 118 of 124 passed, and **six could not tell** |
| 150 seeds each of `kv`, `split`, `sql` and `cells` from 5800000; 200 of `kv` and 300 of `cells` from 5900000 | none failed |
| `scripts/clients` | 33 of 33 |

None of the six was run again. One assumes an earlier placement, and one needs a quiet machine. In one, the split of a row with 300,000 children took over 120 s, a known issue. The one of idle tenants' dead log ran out of time.
The one of prolonged advisory locks could take no key from its holder, so its control failed. The one of clock jumps and idempotency keys printed nothing in 320 s, and was killed. Those last two were not traced.

**What the check excuses** was read for all four clusters, by kind of error. Outside faults no reader was aborted, and one writer got "rows have moved". Seven requests timed out in the cluster of moves, which was not traced.
The longest transaction took 28 s, and 15 s in that cluster.

| found | |
| --- | --- |
| **A split still aborts short transactions.** Twelve clients paused for up to 0.6 s, each on rows of its own. In 2 of 10 splits and merges, and 7 of 17 on an earlier quick build, the delay reached 40 ms. Then nobody is young, and transactions of 0.2 s got 40001 | open. Each forced fence that fails doubles the delay. By reading, one fails if the last young transaction is committing. The promise excepts a split that slows its writers, but these made only 35 transactions a second |
| in their first seconds those clients queued for up to 11 s, and some were aborted by a split meanwhile | not traced |
| a cursor that locks calls no volatile function for a row that it leaves out, where PostgreSQL does. Its rows are the same, and the function's effects are not | open |

**Nothing was found by these:**

| aimed at | |
| --- | --- |
| the lock queue, and queuing again after a handover | 96 clients, 20,000 commits at three rows, 49 planned moves, five pauses, two cuts and two orders for a layout. No statement ran twice, and none of 40,000 reads was stale. With planned moves alone there was no error |
| phantoms under skip scans, prefixes and bounds on ranks | 3,400 transactions in those runs, each of which inserts only if its search finds nothing |
| their rows, and those of lazy cursors | 900 random cases beside PostgreSQL, whole and split, with 17 types of first column |
| wide batches of catch-up | four orders for a layout and two power cuts under 560,000 written rows, with up to 65,000 keys in a round, beside PostgreSQL |
| huge pages | a busy node grew to 329 MiB under sorts, and had 31 MiB 45 s after the load |

**Changed tests** since 1de146b7 were read. No fault test's limits, timing or seed were eased. `chaos` and the stories of an upgrade and of crowds ask more, and the tests of locking cursors as much as before. Four others ask less:
- `sudden_start` inserts at one partition, though with four seeds.
- The test of the cache's share keeps its bounds, but no longer shows by itself that the rows began on the disk.
- The comparison of random SQL runs without the autopilot, excuses 42P22 where PostgreSQL succeeds, and counts 42501 among the violations that may stand for each other.
- The test of shapes ignores the module in a type's path.

**No benchmark's limit or audit was eased, but four changes favour Rookery's figures.** The fleet's client names its statements as `tokio-postgres` does, so its pools can be retired.
The split benchmark no longer counts a closed connection as an error, and its audit reads a slice again after a retryable error. `scripts/crowds` warms up longer and leaves out the seconds after the end, so its table cannot be compared with the former one.
`--rtt` has more threads on nodes of four cores or more, so a gain from that is not the product's.

Not run by that checker: `make regressions`, `make mutants`, `make model`, `make crash-points`, `make pools`, `make suites` and `churn`. Not tried: eviction on an overrun node, and huge pages near the limit of memory.

**The crash points of every step** were stopped after 13 minutes. Nine tests had passed, and **one failed:** `crash_points_by_chance_leave_every_moment_a_prefix_of_the_serial_order`, at seed 70.
A restore to a moment, during crashes, ended with "it was interrupted: the leader was lost", where the test expects it to finish. The cause was not traced, and seeds 71 to 99 did not run.

`scripts/demo` passed. The Debian package's binary, and one from `cargo install --git`, each served pgbench.

## Regression tests that no longer fail
At a2d587af, the tests of fourteen edits of `make regressions` passed without their fixes. Each edit now names a test that was seen to pass with its fix and to fail without.
The former tests stay, and no fix was deleted. The reasons come from reading, and the new test's result bears each out only so far. The other edits were not run again for this.

| Edit | Why its test passed | What reaches the fault now |
| --- | --- | --- |
| `unsealed_tail_is_trusted` | Recovery prefers an appended entry to its first copy | The log is copied twice, and each large write gets a hole in turn |
| `inherited_commit_is_not_settled` | A disk had the decision, or the draw of an id was a commit whose resolving settled the other | A commit that draws no id, through its anchor's node |
| `survey_leaves_the_generation` | The rival came after the commit, by when the key's place can be known | The rival comes before the commit, and without the fix inserts the key again |
| `idle_by_the_store_alone` | The archiver wakes a replica whose log is unread | A replica's disk is read after a loss of power |
| `late_forget_bars` | Not traced. It needs a paused node to get the order, and watches only another | The order is kept back, and delivered once the forgotten node is back |
| `fatal_panic_frees_its_lock` | A panic that unwinds ends the test's program with the same status | A destructor tells if it runs. The edit also passes over the exit for panics that are not contained |
| `round_is_forgotten_at_a_tick` | Sending a round keeps the replica awake too | The edit takes out both |
| `snapshot_awaits_commits` | A handover carries the reader, which then reads no snapshot | A reader of a snapshot outlives a leader that is cut off |
| `question_is_not_put_to_the_heir` | From format 6, a leader that hands over says so, and any request follows it | Twelve readers ask during handovers in format 5 |
| `closures_never_grow` | A snapshot at a timestamp closes no gate | Round trips of 600 ms, beside writers, void every such snapshot |
| `drain_waits_long_at_once` | A tenant's transaction is carried, and not waited for | The first drain is timed beside a transaction that cannot be carried |
| `drain_blocks_another` | Any refusal would do, as of a node that had its replica by then | The node's disk stands still, and the reason is checked |
| `predictions_are_read_once` | The first of a kind takes update locks on a guess, which outlast a short pause | A pause that only learned patience outlasts |
| `first_crowd_keeps_guessing` | A guess has no limit once somebody ahead has written the row | Those ahead write another row for that long |

## The checks since 2b663087
All ran on quick builds, and most on a machine that was overloaded. A check that is not listed has not run.

| check | commit | result |
| --- | --- | --- |
| `make test` | 4ad306f9 | passed |
| `make upgrade`'s script, from 2b663087 | 02288781 | passed. Its moves now [end with its load](rolling-from-the-last-release.md#the-audit-of-make-upgrade), which is less strict |
| `make known-issues`' scripts | 02288781 | 50 showed their bugs, five searched in vain, and one lacked `--all-stopped` and has been mended |
| `make regressions` | 18753529 | 13 of 606 missed, most because schedules had shifted or a run in an old format had gone. It has not run whole since those were treated |
| the crash points of backups, at every step | about fa2e9d97 | passed. The others did not run |
| `make compare` | 161f7bd0 | seed 23 differs, and the last seeds did not end |
| clients' records under moves, splits, kills and pauses, two seeds | c38d3767 | passed |
| the same under [dense drains](bugs/hangs-in-drains-and-splits.md), five seeds | 1c36f1ac, c38d3767 | three failed, for four aborted readers |

**Read by someone who wrote none of them, and found less strict:**
- The test of moments allows a refusal in an outage, and bounds neither their number nor an outage's length. With clocks that jump it allows one with no outage, and judges one again without the later backups.
- No test shows in general that format 12's SQL is refused while format 11 is in force. That of earlier formats went with them, as did one of a time zone in an old index's predicate.
- `inversion.rs` no longer checks that an index is not read before it is filled, and `former_lives.rs` lost an assertion.
- `changed_roles` accepts three needless 40001s, which the one rule for readers brings.

**Leads that nobody has tried:** a foreign key's validation, the search for orphans and a cascade may read a parent's index that is in doubt. Old disks in only one of two cells. `Rows::may_have_lost` feeds an index that nothing seems to read.
In the simulator, a read of several partitions once waited twice its `lock_timeout` for update locks, and `pg_xact_status` got 40001 during a cut of 6 s.

## The checks at 81a65fdc
By someone who wrote none of the new mover, replicas as files, online changes of tables, lone readers, headers, SKIP LOCKED's watches or the one planner. Each is one run on a loaded machine, and no tenant was over about 100 MB.

| run | size | outcome |
| --- | --- | --- |
| the promises, with replicas as files, power loss and full disks | 21,074 transactions, 53 faults, 87 copies of files | passed |
| the promises with pauses (at 8c67b2e1, which differs by the witness of draws and one fix) | | **failed:** ten sessions were lost. A node that stands still for 2 s now has its clients reset, and the checker excuses only nodes that ended. It was not changed |
| large tables against a model, with DDL, splits, old disks and restores to a moment | 498 commits | passed |
| moves, with each commit repeated on PostgreSQL | 4,822 transactions, 17 orders | passed |
| changes of tables beside writers | 27 | passed |
| headers, lone readers and SKIP LOCKED | over 10,000 transactions | passed, once an insert that overlaps a search was allowed to be skipped |
| `scripts/upgrade` from 2b663087, on the same code as the second row | | passed |

**One serious fault was found and mended** (63cf36ae): imported files lost the bounds of their deleted ranges, so a healthy sender took its own store for damaged, and restarted empty.

**Less strict than before.**
- `scripts/upgrade` moves no rows in a mixed fleet, since that is now refused. A move of 0.2.0 beside new followers is tried only half copied.
- Two rows with one key are caught by the comparison alone. The bound on large rows in flight is looser. Some stories no longer bound their rounds.
- 34 planted or mended bugs went with the old mover, some of which guarded the folding that remains. Twelve were added.
- Nothing bounds the heirs of a failed node at Larkspur's size, and no test shows a step of the descent being taken back.
- `make compare` ends a seed where PostgreSQL itself cannot read a named view for a conflict of collations. Seed 23 ends so.
- Three long jobs of the tests from end to end have ten minutes, and not one, before they count as hung. Nobody else has checked that.

**Not run:** `make sim`, `chaos`, `crash-points`, `regressions`, `model`, `mutants`, `going-back`, `clients`, `pools`, `suites`, `siege`, `known-issues`, `day` and `test-shipped`. Most new planted bugs have not been seen to be found.
`make thousand-nodes` failed with 120 nodes and with 90, on six crowded cores.

**Leads.** By reading, a flush that races the drop of a column family might stop a node. Three runs of `REINDEX` or other changes beside a merge ran out of time, though each step passed alone.
Cells, zones, the nodes' budgets, slow buckets and the drivers' URLs have met no independent test.

## The checks of format 13
By testers who wrote none of it, on quick builds, one run each.

| what | outcome |
| --- | --- |
| partitioned tables: 76 random rounds against PostgreSQL 15, and writers beside ATTACH, DETACH, DROP and splits | only refusals differed |
| the change stream through splits, kills, moves between cells, DDL and 22 new subscriptions | copies were equal, and showed no half of a transaction |
| encrypted restores to a moment (700,000 rows, split, a replaced key), allowed addresses, a database's log | passed |
| five splits and merges of 520 MB, while the builder, sources, targets and all nodes were killed | every row, unique index, slot and restore was right |
| queues and sequences of a split database, 68 faults | 14,605 jobs were each taken once, and 42,625 values were in order |
| `rookery-bench chaos` for 200 s, and 728 new seeds of the simulator | passed |
| the promises, with moves (57 faults), and with three nodes for 45 s | passed |
| the promises with zones, shortened | **failed:** 12 kinds of fault were not reached, and seven sessions were lost to the reset of a frozen node. Nothing else in 100,014 transactions |
| the promises with three nodes and with cells, whole | **no verdict:** `local start` found its port in use after a kill, on a crowded machine |
| `scripts/upgrade` from 2b663087, on a crowded machine | **failed:** the audit of one tenant's indexes, which looks rows up across partitions, did not end in its 90 s. No other promise was broken, and the later stages did not run |
| 1,534 calls of committing procedures through seven kills; some 170 statements against PostgreSQL 18 | passed |

**Found.** Two changes of a large table could wait for each other for ever, which is mended. Writes to over 1,024 subtables were twenty times slower, which is mended and has no test.
Removing a former key of backups stopped them and the archive; the manual now says to keep it.
A gateway took up the clock of a reply that it could not read, and timestamps then wrapped (`--workload garbled`, seed 73110015). That is mended, and only the seed shows it.

**Changed tests.** The story of a sequence at a leader that may have been replaced was wrong, and its replacement was found as strict. These are less strict than before:
- The packer stops packing when over a third of the nodes are tense, and not when one is.
- The outbox's envelopes are bounded for each peer, and not for all eight together.
- The builder's bound on rows in flight is held only under set limits of its batches. Files of the real size pass it.
- `make compare` leaves `ctid` out on partitioned tables, and `make regress` knows 27 more differences.
- A tenant that reads every catalog may get 42501 for one.

**Leads.** The story `a_key_map_knows_each_key_that_a_carried_transaction_inserts` failed on two builds in between, because no map was in use a second after 40 inserts. The cause was not found, and the story is unchanged.
By reading, a change of a large table can still wait for ever in a longer cycle, through a third transaction. The rules by which SKIP LOCKED's arbiter shares rows out have stories, and no model.
The simulator knows neither subtables nor procedures that commit.

## The checks of format 14
By someone who wrote none of the product. The machine was overloaded throughout, with a load of 100 to 460 on 32 cores and up to 15% stolen. Each figure is one run.

**What the documents have come to promise,** and what the clients' records now hold against it:

| promise | how it is judged |
| --- | --- |
| a slot gives every transaction, whole and once, in a serial order | a consumer that often hangs up. Its order is replayed against what each writer read, and against real time |
| a constraint that is added beside writers holds, and a table that is rewritten beside them keeps its rows | writers break foreign keys, checks and unique keys while those come and go |
| partitioned tables behave as others, also during `ATTACH` and `DETACH` | two tenants have nine of them, in one of which rows change subtables |
| each transaction of a procedure commits once, and in order | each call's steps |
| `INSERT ... SELECT` is serializable | what it stored counts as its reads |
| `latest` has every archived commit | restores from the archive are readers in the graph, as backups are |
| what was sent to a frozen node, and reset, never runs | such a commit counts as failed |
| cells outlast each other | whole cells are killed and cut off |

Six histories with a planted flaw in the stream, the steps or the stored reads were each refused. Not judged from records: the drivers' URLs, allowed addresses, encrypted backups, and the nodes' budgets.

**The sessions of a frozen node.** The checker was wrong to excuse only nodes that had ended: a session is promised to outlive any node but its own, and [the guard](../docs/connections.md#a-node-that-falls-silent) is documented.
It now excuses a session only if its own node had stood still for two seconds. By that rule the product was wrong too, since it reset sessions after 1.87 s. c3ae5017 mends that.

The first column is the shipped build of a1a074bd. The second is that of 400ac032, or where it says *quick*, the quick build of 6371b639, which has the same code.
**No run lost a commit or gave a wrong row.** Failures on the overloaded machine were not shown to pass on a quiet one, but for the pools'.

| check | before | the last code |
| --- | --- | --- |
| the promises, three nodes | **failed,** only for one early reset: 97,696 transactions, 83 faults | passed: 72,593 and 64 |
| the promises, zones | **failed,** only for ten early resets: 93,133 and 109 | **failed,** since two tenants made under five writes a second: 47,237 and 86 |
| the promises, cells | passed: 103,406 and 109 | passed: 86,984 and 107 |
| the promises, moves | passed: 94,520 and 94 | **failed:** nine readers were aborted, a tenant made under five writes a second, and two statements had no answer in 90 s: 40,975 and 56 |
| `make chaos` | passed | **failed twice,** at seed 520201. Quick: eight statements of the tenant that is far above its rate had no answer in 90 s. Shipped: heartbeats stopped during planned moves, a rival got an advisory lock, and its holder then got 57P01 |
| `make going-back` | the restores passed, and the import at a tenth of its size. The archive's cost was not run | the same, quick |
| `make pools` | **failed:** six errors, of which those with a text were "lost in a failover" | quick: **failed,** with 15 such. Shipped, on five cores of its own: passed |
| `make suites` | passed, on the quick build of a00696fe | passed, quick |
| `make known-issues` | **failed:** 41 showed, five searched in vain, one passed and four could not tell. Of those four, three showed when run again | **failed,** quick: 51 showed, four searched in vain, and four could not tell |
| `make tenfold` | 77 of 108 cases ran, most with 300,000 rows in 256 MiB. No node passed its memory. **Seven failed:** subtables, one key, a trigger that took over 400 s, and four failovers | nine cases. **One key still fails,** after 240 s. 500 subtables pass, at 32 times the cost |
| `make siege` | not run | not run |
| 252 scripts of earlier bugs | 230 passed, once `fleet forget` had its consent. **Four show:** summaries, a missed table, log-heavy neighbours and the move of one family. 18 could not tell | not run |

In the two statements without an answer under moves, the nodes' logs have waits in `Editor::set_log` and `StandInProxy::ask`. That may be a hang and not starvation, and was not traced.
Of the 18 scripts, nine need other programs or an early build, three need more time or cores, and six no longer reach their verdict.

**Aimed at single mechanisms,** with nothing lost:

| | build | |
| --- | --- | --- |
| new foreign keys | a00696fe and two later ones | 705 were tried, most beside one of 17 acts at a random moment, with splits, moves and kills. None let an orphan in, or was refused without one |
| packing, and switching nodes off | a00696fe, 6625e6b3 | nine nodes came down to four that an autoscaler really stopped, with kills, emptied disks and a restart of all. 60,726 commits |
| disks that another program fills | a1a074bd, 9cff1a05 | four nodes, of which one, two or all were filled, beside kills, empty disks and splits. A node also stops with 4 or 20 MB left. The first run lost one of its clients to a fault of the test's |
| three cells | a1a074bd | 48,146 transactions and 67 faults, with 14 migrations. One finding was the checker's, which took the timeout of a lone statement for its end |
| lone queries that run again, and queues | 6625e6b3 | 16,163 reads beside writers of three partitions, with settings and notices, and 3,914 jobs |
| announced subqueries, and scans past a transaction's own deletions | 527e77dd | 1,024 and 6,955 statements, whole and split, as PostgreSQL's |
| aggregates of one's own, and `ltree` | 48164c1d | some 70 statements, as PostgreSQL's |

**Found.**
- A list of `ctid`s found no row, in silence. It now gets 0A000. A `ctid` names a key, so it can find another row that has taken that key, which the manual now says.
- An index that was built while rows floated lacked 21 of 60,000 entries at a1a074bd. Its author found and mended that, and the fix was confirmed. A random test of floating rows had missed it.
- `make tenfold`: a million rows for 20 subtables ran out of memory. The first fix then held the leader's mutex for so long that 500 subtables caused a failover.
  Deleting and inserting under one key 20,000 times did not end in ten minutes.
- Moving one family of 110 KB had the nodes write 160 to 198 MB to files and sockets, three times of three. The cause was not traced.
- On this machine, long statements and planned moves now and then ended in "lost in a failover", though no node had failed. A move beside two loads of 60,000 rows did so three times of three.

**Changed tests.** Freezing and starving the busiest node, and not a fixed one, is at least as strict. `make regress` lets a dozen more patterns pass, none about a tenant's rows, which is less strict.
The stories of 6371b639 ask as much as before or more, though one no longer shows that writers are slowed. The test of extreme arguments reads an array of anonymous rows back by its fields, which is as strict as that type allows.

**Leads.** The waits above. Why a busy node's heartbeats stop for a second. In a split database, upserts and cascades cost 300 to 500 µs a row. Lookups grew 75-fold once their table had outgrown the cache.

### The other long checks
By one who wrote some of the code, on the same overloaded machine.

| check | on | outcome |
| --- | --- | --- |
| `make upgrade` from 2b663087 | shipped 400ac032 | passed |
| `make sim` | shipped 400ac032 | 200 new seeds of each of the six workloads passed, and not 2,000 |
| `make crash-points` | quick, a1a074bd with the mends of the directory, the reclaimer and `local start` | all 20 passed. The 14 of commits and moves passed again on 6371b639 |
| `make model` | the same, and then 6371b639 | **not ended:** 10 of 22 passed, and the others were stopped or never began |
| `make compare` | shipped 400ac032 | passed: 100 seeds, 305,617 answers |
| `make regressions` | as the crash points | **failed:** of 638 tests, nine passed without their fixes. Six of those have been mended, and tried alone |
| `make mutants`, `make test-shipped` | | not run |

The three that remain are stories of moves: `round_is_judged_only_at_its_end`, whose writers are now slowed by failed fences first, and `dropped_index_keeps_its_shadow` and `replaced_row_leaves_its_pieces`, for causes that were not found.
So nothing shows that those three fixes are still guarded.

`make compare` first failed at seed 7, by its own fault: a law took `ctid` for unique, which in PostgreSQL it is only within a subtable. It now compares `tableoid` too.
Seed 4 twice ran out of time on the quick build, with about one core, in a forced plan that joins 5,000 rows to themselves.
