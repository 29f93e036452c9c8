# Flying Larkspur's day

**The question for a quiet machine of 32 cores.** Does the day count, and what does it score? On twelve shared cores it ran to its end with every answer right,
but the host stole 7.5% of the time, and four nodes were swamped at 5,000 tps. That says nothing of what moves cost tenants.

None of three borrowed machines was quiet either. A transaction took 500 to 1,000 µs on the first and 300 to 600 on the second, and the hosts stole 7 to 16% of the busy time, in spells.
All figures are single runs of quick builds. No change was measured by itself, and every answer was right.

| run | nodes' cores, tenants, peak tps | times the oracle | windows kept | |
| --- | --- | --- | --- | --- |
| 1, with filling and heirs | 1, 3,000, 6,000 | 2.01 | 66% | a node carried about half of what the oracle was told |
| 2, with the rule for trouble, and wide splits | 2, 9,000, 20,000 | 1.62 | 75% | void: up to 44% was stolen from 315 to 430 s |
| 3, with all of the next table | the same, and another seed | 1.75 | 74.5% | 5 to 11% was stolen from 120 to 240 s and from 360 to 390, and about 1% while the peak began |

## What they showed
| seen | cause | now |
| --- | --- | --- |
| 11 nodes stayed on at a quarter of their load for the last three minutes | any one tense node put off all emptying, and there always was one | it is not counted on, and only a third of the nodes stop the rest |
| three nodes were emptied nine seconds into the ramp | a trend takes 28 s | the latest slope alone can put emptying off, though it starts no machine |
| tenants went over from 70% of two cores, and 60 to 65% of one | the knee was 85% for any node, and a lower one is not learned while anything is copied | 1 - 0.35 / √cores, and 85% at most |
| one node's bad round sent 13 leaders to nodes at 75%, which then sent theirs on, up to 70 in five seconds | a handover costs both ends more than the load for some seconds, and one swamped round counted as half as much load again | that takes two rounds or a jump, and a node that is measured full is given nothing |
| after the kill, new nodes stood at 10 to 30% beside others at 95% | no partition with a voter away got a new replica for a minute | one may take the absent voter's place |
| emptying made three moves in ten seconds, for 80 s | the first large moves used up the whole allowance | small moves have their own |
| commits took 600 ms on a node that took replicas | each few MB of a snapshot was a file at the store's first level, and RocksDB slows all writers at twenty | beyond six, rows take the memtable |
| a leader or two moved every few seconds in the trough | tenants that woke were sent back to nodes that had been slow during the load | only those in lasting use are |

The last six rows came after the second run. In it the fourfold surge put no large tenant over the limit. The growing tenant was split into twelve at 55% of a node, its pool then left the old node,
and in the next half minute nobody was over. In the first run it had been split into four at 80%, and again into seven, and stayed over to the end.

**The third run was no better in all,** though its host was slower and its knees lower. It had no stall of a store, and the growing tenant's worst window had a p99 of 51 ms, against 850. The last third of the ramp had no large tenant over, against 68 of 229 tenants.
Late transactions at the peak fell from 1.08 million to 0.21, but the second run had more stolen there, and a window is spoilt by few. The twenty log-heavy tenants' minute had 3 to 14 tenants over in a window, themselves included.

**Wrong guesses.** That tenants were late in a descent because pools log in again. Logins are what is late first, but the windows that failed outright had a stall of the store or stolen time.
That heirs could be reviewed every round: under a wavering load plans then had up to 190 moves in five seconds.

## Heirs
The plan now has the work that each follower would inherit from each leader, in every slot. Where a failure would take a node past a ceiling, the other follower is put first, which costs nothing, or a follower is replaced.
For 9,000 tenants on 44 to 48 nodes, the fullest node after any failure went from 1.42 of its ceiling to 1.00, with no more nodes. Comparing only the four emptiest takers left 1.04. It makes about 300 sets of nodes where the processor binds,
against 150 to 220 where it does not, and each is one more way for three failures to lose data.

## A node that returns
| option | |
| --- | --- |
| leave it to relief | that begins at 70% of a ceiling, when moves hurt most, and in a rolling restart the next node has stopped by then |
| send back what it led | half of those pools stay where they went, so it would get half of its share |
| a lower fee for any light taker | light fleets would be evened out for ever |
| for 20 s, bring it up to the mean with leaders whose pools follow | **built.** It serves nodes that have just been started too |

## On the model
`plans/days.rs` has the shops' part of the day, with the loss, for peaks of four, five and six nodes and three seeds each. No tenant is late in any.

| | times the oracle |
| --- | --- |
| with filling and heirs | 1.16 to 1.35 |
| larger steps while the rest stay light, no margin on top of the trend, and pools ended as soon as no step can follow | 1.12 to 1.25, but a descent kept five nodes, and one later day scored 1.32 |
| those pools wait until the last step's replicas have left | 1.12 to 1.25 |

A pool that was ended too soon had gone to a node that was still being emptied, and could not be ended again that day.

## Small tenants in an overload
Three nodes of two cores at 19,420 tps, where they carry about 14,000: with fair shares 29% of the small tenants' transactions were late and 62% of all, and without 31% and 64%. So the budgets cost them nothing there.
At 15,210 tps the run with fair shares failed, at 84% busy, and the other passed, at 79%. They ran side by side, once.

## With the shipped build
A day of 450 s on ten nodes of one core, with 3,000 tenants, 256 MiB of products and a peak of 7,000 tps, scored 1.11 times an oracle that was told 1,500 tps a node (a guess), and kept 96.0% of its windows. It was one run, on a shared host.
Of 369 spoilt windows about 95 were the kill's first second, about 135 fell in two spells of stolen time, about 60 came with copies and 20 with the repair.

| seen | cause | now | by itself |
| --- | --- | --- | --- |
| senders stood at 95% for ten seconds after a copy, with service times of 15 ms | that was no copy. A replica that leaves sets off a compaction, which is niced and takes what is idle. It counted as load | the store's threads count by their mean over two minutes | not measured |
| commits were late for a second or two as copies began | probably the copy throttle, which doubles until transactions take 40 ms. That leaves nothing for a login | not on a node that leads over 16 partitions in use | not measured |
| a commit took 276 ms on a node that took 1,300 small replicas in five seconds | each snapshot wants a flush, and RocksDB slows writers at twenty files | one a second while the store is behind | not measured. The repair below made 110 replicas a second, and this one about 250 |
| emptying made 20 moves a second (a quick build) | any node that was 70% busy for a round halved it, and a descent ends near there | it is halved only if tenants feel it, or at 85%, and may be twice as fast | below, 85 to 125 a second, with the shipped build |
| after an overload, twice the running nodes were wanted for 45 s, and the calm began only then | wanting them counted as a change | it does not | 45 s, on the model |
| a spell of stolen time would lower every node's knee for an hour (read, not seen) | | until 30 s after the spell | not measured |

**A wrong guess:** that copies took senders to 90%, and that the throttle should therefore heed the processor. Two descents on the shared host were lost to 50 to 70% of stolen time.

## On a quiet machine
[The figures](../docs/larkspur.md#the-figures) are of 6625e6b3, which has all of the above. There was one run of each, and no time to mend what they showed.

| seconds of the day | what happened |
| --- | --- |
| 0 to 80 | one of the four nodes led nothing after the load, and so had no pools. It was emptied to be the spare, which switched no machine off, and left all tenants and pools on three |
| 90 to 150 | the surge took those three to 78%, and a tenth of the waking tenants' transactions were late. Seven nodes were asked for, and came as it ended |
| 204 | two of them were emptied 24 s into the ramp, and were wanted back 9 and 26 s later. One had been stopped by then |
| 138 to 150, and 213 to 268 | a node that had just been given replicas was held slow, the second time through half of the ramp. The symptom was not kept. A node with few tenants takes copies at full speed, which may be what slows its log |
| 270 to 300 | one of the first three stood at 99% while new nodes had 30 to 60%. It had the pools that stay, and forwarding relieves by three tenths. A fifth of all transactions were late |
| 345 to 490 | the lost node had a replica of every tenant. Their repair began at 405, and spread them evenly over six nodes that were not to stay. Until it ended no node could be emptied, so eight ran at a quarter of the peak |
| 435 to 495 | the log-heavy tenants met that repair, and at least 25 and 43 neighbours were over in two windows |
| 510 to 600 | three nodes began to be emptied, and were taken back for the growing tenant's split |

Nodes took about 240 µs for a transaction there, against 150 to 170 when the oracle's 8,260 tps were measured. Three nodes at 20,000 tps were 78% busy.
Likewise the descent's 7,500 tps were no load for three: six nodes of one core had 2.3 cores of work, and four are given 1.75.

## What stands in the way
[Since then](moves-that-cost-less-than-the-room.md) all four nodes stay in use, a node's log may wait behind its copies, and a rise is told by unpriced counts. A repair onto the nodes that will stay was tried, and lost.

- **Logins.** From about 60% of two cores, 4 to 16% of the waking tenants' transactions are late, and they have over a third of the windows. The knee of 75% is that of lasting tenants.
- **Pools that stay** gather on the nodes of the night. The next things to try are to keep all four in use, since the spare runs anyway, and to end a pool for a node that is overloaded, as for one that is to stop.
- **A repair** should fill the nodes that will stay, and should not put off the emptying of nodes that it has no use for.
- A node that takes copies should not be judged slow by them.
- Prices follow the host's speed, so a ramp on a host that gets quicker has no trend. In the third run a node began to be emptied in mid-ramp, and was taken back five seconds later. A trend of the unpriced counts would not do that.
- The kill alone spoils the windows of a node's tenants, which by arithmetic is about half of the allowance.
- A whole tenant whose pool follows its leader cannot have its gateway on another node.
