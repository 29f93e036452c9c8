# What binds a split tenant

**Problem.** Eight nodes gained 4.7, 1.7, 1.6 and 1.3 times on four workloads, where 6, 4, 3 and 2 were wanted.
Figures are of `quick` builds, on cores that compilers shared. One whole tenant ran at 1,500 to 2,700 tps with nothing changed, so trust the counts.

## The measure was part of it
128 clients cannot fill eight nodes. With 512, the unchanged shipped build gained 3.0 on `orm`, 2.2 on `postings` and 1.4 on `documents`. **So most of the rise in the first two ratios is no gain of the product's.**
Clients also logged in one by one, long enough for a quiet partition to drop its ceilings and key maps. A stretch now has a warm-up.

## Ceilings
If all eight nodes are full, the gain is eight times the whole leader's time for a commit, over all nodes' time when split. A whole tenant's followers work on other cores, and a split one's on the same.

| µs a commit | whole: leader; all | split: busiest; all | ceiling | if splitting cost nothing | gained |
| --- | --- | --- | --- | --- | --- |
| `tpcc` | 2,685; 3,632 | 649; 4,733 | 4.5 | **5.9** | 3.9 |
| `orm` | 519; 809 | 154; 1,172 | 3.5 | 5.1 | 3.3 |
| `postings` | 594; 943 | 301; 1,962 | 2.4 | 5.0 | 2.5 |
| `documents` | 447; 670 | 219; 1,522 | 2.3 | 5.3 | 1.9 |

**All four goals are missed,** and the first cannot be had without cheaper followers.

In `postings` the busiest firm binds too: over half of 384 clients queue for it. Under its locks each further entry costs five or six round trips (two statements, each forwarded, and a draw that the home may have to confirm), and two when whole.
With the skew as it first was, `hot-postings`, that is all that matters: the split tenant made 0.8 and 0.4 of the whole one's rate. In the worse run 9% crossed and not 3%, probably because the cutter divided that firm for balance.

## What was changed
Each has its own kind of request, so the counts tell them apart. The rates do not. They are for a commit, with 384 clients; the earlier build had no warm-up.

| | workload | before | after |
| --- | --- | --- | --- |
| Waits are gathered only if a path could cross partitions | `postings`; `orm` | 0.44; 0.08 | 0.01; 0.00 |
| A young reader gets a grace before its snapshot | `orm` | 0.10 | 0.02 |
| An insert waits for a survey that is under way. It used to lock everywhere, and confirm everywhere after each statement | `postings` | 1.66 | 0.08 |
| Registrars hear of rows every 20 ms and not 100, so fewer are searched for | `postings` | 0.20 | 0.02 |
| Gateways ask registrars themselves, and fetch neighbours only while that pays | `postings`, neighbours | 0.08 | 0.01 |
| SKIP LOCKED asks about holders by anchor | `documents` | 4.28 | 0.40 |
| and only about rows that it has seen | | 0.40 | 0.00 |

The registrars' news is now a one-way message, and no longer counted: that alone takes 0.1 to 0.25 off each total. TPC-C's search for deadlocks is now 0.02.

Not measured apart:
- Families are dealt by work, with each request charged to both its ends. With the last row above, the queue's node went from 21% of all processor time to 17%.
- Validating a search waited for every prepared commit, sixteen times for a worker. It now waits only for those that could be phantoms, and a local search does not make producers wait early. The queue's node then had 14%.
- A waiting writer polled every 5 ms, and walked the row's holders each time. That was a tenth of the hot node's worker in `postings`. It now backs off to 50 ms.
- A request for a key map that came just after the build could begin another, which ends the first. This was found by reading.
- A session that keeps to no partition begins on its own node, so a header's first try and its rollback stay there.

Old and new in turn, on eight partitions. The old build had finer counters, which cost it a little.

| | before | after |
| --- | --- | --- |
| `documents`, 128 clients: tps | 2,950, 2,869, 2,786 | 4,448, 3,527, 3,671 |
| requests | 3.2, 3.3, 3.1 | 1.6, 1.6, 1.6 |
| `postings`, 256 clients: tps | 1,939, 959, 1,489 | 1,376, 1,774, 1,615 |
| requests | 1.7, 2.4, 2.1 | 1.0, 0.9, 0.9 |

So `documents` gained a fifth to a half, and `postings` nothing that shows through the noise.

## Wrong guesses
- *That steps between two nodes need batching.* Links batch already: a commit of `orm` made 2.5 to 5 packets between nodes, for about ten messages and its replication.
- *That forwarding has a hot spot.* Network, dispatch, routing and coordinator were 13% of `orm`'s samples together, and no function had half a percent. The thread that simulates the round trip, and so sends every packet, had 17%.
- *That the home is the busiest node.* In `orm` the busiest has 13% of the time, which is even.
- *Answering a reader's COMMIT at the gateway* was reckoned at 1 to 2%, since the locks must still be freed, and was not built.
- **The session's own partition was first picked from the directory's list.** That has partitions which are still being filled, and one of those answered that a table did not exist.
  All 472 stories passed. The upgrade script and the rising load below both found it. It is now picked from a layout, and has a story.

## A rising load
`scripts/cuts ramp` on five nodes, from 480 to 2,400 tps in 195 s. The autopilot split `orm` in three at 800 tps, about half of what it can commit whole, and later in four. `strangers` stayed whole.
**The split did not keep the limit.** The p99 was 614 ms while rows moved, against 83 without the autopilot, and both tenants fell behind by 1,600 tps. The worst minute committed 14% less than without.
On three partitions a commit cost twice as much in all, and its busiest node as much as before. The cutter's prediction leaves out forwarding and followers, which is why it promised 7 times on eight nodes. It now also gives a figure for short transactions, with 0.9 of a transaction for each that is forwarded and 0.4 for the followers. Those were fitted to the runs above, and decide nothing.

## Beside the reference
Eight nodes, a `quick` build, and one run of 3 or 4 s for each figure. Two more runs ran out of time on a starved host. The whole tenant has 128 clients and the reference 384. The last three workloads were first split here, after all changes.

| tps | whole | split: 384 clients; 1,000 | reference | share of it | cross | lock waits for a commit, ms: split; reference |
| --- | --- | --- | --- | --- | --- | --- |
| `orm` | 891 | 4,108; 2,936 | 7,010 | 59% | 2.2% | 2; 0 |
| `clinics` | 2,137 | 8,592; 8,038 | 15,810 | 54% | 0% | 22; 0 |
| `documents` | 960 | 4,659; 4,499 | 9,421 | 49% | 10% | 9; 0 |
| `postings` | 688 | 1,988; 783 | 3,984 | 50% | 38% | 36; 5 |
| `outbox` | 1,352 | 2,244; 1,967 | 8,136 | 28% | 2.5% | 64; 2 |
| `rooms` | 1,095 | 3,811; 3,349 | 7,802 | 49% | 1.9% | 66; 3 |
| `parcels` | 1,425 | 5,020; 5,430 | 10,630 | 47% | 1.7% | 6; 0 |
| `meters` | 1,815 | 3,251; 3,070 | 12,284 | 26% | 1.7% | 172; 0 |

**The goal of 85% is missed everywhere.** A commit costs 1.6 to 3.5 times the reference's processor time, also in `clinics`, where nothing crosses. Profiles of `tills` and `outbox` were flat, so that is not explained.
The split tenant's busiest group has 4.5% of the load and the reference's 1.6%, which accounts for some of the waits. In `meters` a whole tenant waits for no lock, and a split one for 172 ms a commit. That was not traced.
With 1,000 clients the requests for a commit rise again in `clinics`, `rooms` and `meters`, probably for snapshots. Before [readers](readers-of-one-partition.md) and [workers](skip-locked-without-waits.md#an-outbox) were mended, `outbox` made 0.7 to 1.4 times its whole rate, at 14 to 21 requests for a commit and not 2.2.

### Where the processor time goes
It was later counted, with a quick build on eight nodes and 384 clients. In `clinics` a commit makes no request to another partition, and logs one entry, like the reference's.

| for a commit of `clinics` | split | reference |
| --- | --- | --- |
| the worker, µs | 605 | 432 |
| the thread that sends all packets, µs | 132 | 99 |
| the log, µs | 27 | 20 |
| times that those three threads get the core | 5.8 | 3.9 |
| waits for locks, ms | 19 | 1 |

- **The path of a split transaction costs a quarter to a third more,** before anything is forwarded. On one node, with no follower, a tenant of two partitions took turns with a whole one (`cuts --rivals`, shipped build, three turns).
  `clinics` took 258 to 304 µs against 207 to 239, and `meters` 316 to 369 against 236 to 282. The profile has no peak: the coordinator's own code is 4%, and the rest is spread over all. That alone puts 85% out of reach.
- **Fewer clients are at work,** since the rest queue for the busiest rows. So less is batched, and every thread wakes half as often again for a commit. The reference's busiest group has a third of the share.
- **Long queues and snapshots** made up the worst cases: see [queues that never drain](queues-that-never-drain.md). In `rooms` the requests for a commit rise from 0.2 to 1.4 between 128 and 384 clients. They are snapshots, mostly of readers that had waited for 100 ms.

`postings` was cut from five seconds of trace. Strays need no mechanism of their own there: with the autopilot on, at 400 tps on four nodes, two further cuts took it from 27% to 2.6% within a minute, where 1.9% is the best.
