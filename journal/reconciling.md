# Three crops of stalls, and what they had in common

**Problem.** Each long sweep left a few seeds in 100,000 in which something waited for ever. Two crops were mended case by case, in the recall and its bars, and a third came.
We took it for more of the same, and for the fault of the last fixes. Both guesses were wrong.

| seeds | what had happened |
| --- | --- |
| `sql` 603041143, 605340261 | The directory's leader was frozen in the midst of a move. Its successor finished that move and made another. The first woke and repeated its order, and the partition obeyed. From then on the record named other nodes than the members, so a drain found nothing to move |
| `cells` 600460807, 601960145 | A node without a replica was named by a stale list, and began to recall. The members on that list had lost their disks, and all who knew that the partition was dropped were in another cell |
| `split` 602221660 | Only a disk that was then lost knew that a swap was committed, and it had told one replica. That one owed the log of the joining node, which still took itself for a learner and would not lead |

**The kind.** In the first four, two parties held different beliefs about a partition, each waited for a message that would correct it, and nothing ever compared the two.
The mending so far had each time added one more way to send such a message.

**Options** for the late order. None was measured: they differ in what they leave open.

1. The steward confirms its term before each order. It can be frozen just after that.
2. Partitions store the highest term that has given them an order. That costs a log entry for each new steward, and terms of two cells do not compare. A move that was called off can still
   have a change of members on its way, and a salvaged directory still has old records.
3. Let it happen, and compare. R13 holds whoever gives the order, so a late one costs only a needless move.

**Decision.** The third, for both causes: a reconciliation loop (`control/src/recovery/strays.rs`). Every 8 s a node compares all that it holds *or is recalling* with its mirror. What differs twice running
is put to every cell, and ends in one of three ways: the partition is gone, here are its members, or the record is what must be restored. It asks nothing of how the difference came about.

It releases nobody from R6. A list of members is a committed fact from whomever it comes. One that leaves the node out ends its wait, and one that includes it only says whom to ask, all of them anew.
A node on the latest list still waits for every other member, or for a bar.

The fifth seed is inside one group: a replica that wakes the holder of a log now sends its list with that.

**A mix that reaches these corners.** `--workload churn` times its faults to the moment when a leader's members change, orders further moves meanwhile, and repeats old orders. Each recovery must end
with every node `up`. Its first form, with faults at those moments and nothing else, passed 3,000 seeds on the faulty code: a frozen steward nearly always hears of its successor before its order leaves.
So the late order is now a fault of its own. The next 625 seeds found two more stalls, in the first version of the fix:

- A late order during a move, or just before a change of cells, left the leader on a node to which neither the steward nor the new voters had a link. A move under way now learns of such holders too.
- A replaced disk was struck off the roster within 300 ms, before any node had noticed and barred it, and a late order made it a learner again. After a restart all waited for it. It now stays on the roster until it is barred.

**Left out.** A late order is obeyed, and undone within about 20 s. An operator who has just drained a node and switches it off meanwhile leaves that partition with two replicas for that long.
