# Evening out a fleet that is nearly full

**Problem.** At 40,000 tps on four nodes the busiest was 86 to 90% busy and the idlest 63 to 76, and the autopilot added copies to that. Five nodes passed only after several trials.

**How we knew.** A build logged each round of the census: every node's use, and the transactions that entered there and that it forwarded. All runs here are single ones of quick builds, on one-core nodes
with 3,000 tenants. Compilers shared the machine, so those builds counted only their own process as its use, and the harness called every trial void. **They show counts, and nothing about the limit.**

## What was wrong
We expected the planner's search. It was mostly what the planner was told.

| fault | seen as | now |
| --- | --- | --- |
| With two sets of nodes each, four nodes make three sets, and one is in all of them | it held 133% of the mean, and the others 89. Of five nodes, 111 and 83 | a node founds a third set if its two are uneven. All hold 100% |
| Leaders were balanced for the bulk load, and for the compactions after it | with no traffic at all, eight leaders left one node. It then had 760 tps, and another 5,030 | only traffic of the last two rounds that is no bulk load is balanced |
| A pool counted as pinned after about ten seconds, and a new load is balanced after two | by reading | half a second will do while none of its sessions has ended, and a busy pool's last round decides |
| After a surge, leaders counted at half to three quarters of their load | by reading | the surge's round replaces the mean |
| A gap of five points was acted on after two rounds | single rounds wavered by seven | the gap must exceed `14 / sqrt(rounds)` points |
| **The measure's own clients could not be retired,** since 8b2e4dc8: they named their statements unlike any known driver | nothing left a stopping node in eight seconds | they use tokio-postgres's names. Every figure between that commit and this is one of `--retirable none` |

Four nodes at 10,000 tps, from the load to the end of 75 s of traffic. No pool could be retired in any of these.

| build | leaders moved | copies | tps forwarded in the end | tps entering at each node |
| --- | --- | --- | --- | --- |
| 1de146b7 | 70 | 6 | 2,200 | 860 to 4,660 |
| even sets, pins in time, transfers first, and small leaders across five points | 197 | 0 | 110 | 2,400 to 3,500 |
| all of the above, and small leaders only across ten | 1 | 0 | 540 | 2,600 to 3,200 |

## The planner
On a model of the measure with true pins and even sets (`packer/tests/plans/nearly_full.rs`), in fifty placements on five nodes. The mean node is 78% busy, and the busiest begins at 82.8.

| | the busiest after one plan | moves | copies | moves in twenty later plans |
| --- | --- | --- | --- | --- |
| as it was | 80.1 | 67 | 16 | 33 |
| all transfers first, and then anything | 80.1 | 96 | 0 | 26 |
| **plan both ways, and copy only for four points more relief** | 79.9 | 95 | 3 | 26 |
| the same, with small leaders across five points | 79.9 | 168 | 3 | 28 |

The second filled a node's few peers before it looked further, and left a fleet of twelve at 73% where 71 is asked. The last moved dozens of leaders for noise on real nodes. Neither was committed.
All but the first even a node out to half of the gap that sets that off.

The packer no longer moves anything for a failure's reserve that the whole fleet lacks, and unpins nothing for one. That is by reading: in these runs no node had the room to set it off.

## On separate machines
There the kernel and a tunnel took as much time as the process. A machine that was 80% busy had a process at 40%, so its round trips counted as slowness. It was emptied, the next one filled, and one or two of six
always led nothing. A node's own use now includes what the kernel may have spent for it (SLOW-5), and one that is well again is let go in 8 s if its peers are full (SLOW-7). Only the packer's tests show these two.

## A rolling restart
A stopping node looks idle and still has its clients, so the autopilot ordered their leaders back: 105 in one restart of six nodes. The orders were carried out after the restart, when the pools had gone elsewhere,
and three tenths of the fleet's transactions were then forwarded. A stopping node now reports no capacity. It also deals its leaders out by their sessions, where it went by count.
In one run since, no leader was ordered back, and no transaction that had begun failed. **The limit was still missed, and by more:** 9.6% were late against 2.4%. Both runs were void.

## A sixfold peak
From three nodes of seven, to 10,000 tps, with tenants of 22 MB on average. The first plan came within six seconds, and made 36 copies to move 13 leaders, so as to keep the sets of nodes few.
The swamped nodes sent them all at the least pace, and the first leaders arrived 17 s later.
In each 10 s from the peak on, 14, 25, 22, 6 and 6% were late. A tenant of over 4 MiB now changes one replica only. In the next run the leaders arrived after 7 s, and 7, 2, 6, 2 and 1% were late.
That run had spread over all seven nodes before its peak, so the two do not compare, and **30 s is not shown.** It had spread because the bulk load had kept tenants over the limit, which no longer counts against a new load.

## Left
- Forwarding seems to leave more than half of a leader's work behind. A node whose large pools are all pinned therefore stays the busiest.
- On a swamped node a plan takes seconds, and the census waits for it: rounds were up to 6 s apart.
- The packer may still relieve nodes for a bulk load that ended a few seconds ago.
- Settling from twelve nodes was not run. On 32 cores that leaves the measure's network too few at 40,000 tps.
