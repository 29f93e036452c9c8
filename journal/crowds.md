# What a crowd of 1,000 really lost

**Problem.** With 1,000 clients, `make crowds` said that one popular row kept 31% of its best rate, and transfers between two rows 38%. After a move of the leader the popular row gave a third for seconds.
The guess was the lock table's queue, a list that each request and release walked.

**That guess was wrong.** In a profile the three nodes together used about one core, and no function of the lock table had over 2% of that. There were three other causes.

1. *The measure.* pgbench's duration includes its logins, and afterwards it reports on while its queues drain. The script took the last three reports. With 1,000 clients those were of the one popular row alone, at about 120 a second.
   It now drops what comes after the end, and runs longer, since the rate is too high until the queue has formed. **So the old build never lost its rate there.**
2. *Slots were taken too late.* Transfers that had their first row before the crowd came queued for a slot at their second, behind a dozen others, while the holders of slots waited for their rows.
   Nearly every slot was then stuck, and waiters gave up. A slot is admission, so one that is already in takes none.
3. *A queue was carried.* Each of its transactions then paid round trips to the new leader for every row, inside its turn. A first statement that queues has shown its client nothing, so it now begins again there, as at a fence.
   The gateway's 10 s for retries start afresh each time, or two moves could fail a statement in a long queue.

The queue was indexed all the same, by owner, key and blocker, and a cycle is searched from both ends. That bounds the work under the leader's mutex. No gain is claimed for it, and it was not timed alone.

**Measured** with the mended script, old and new in turn: quick builds, a whole tenant, eight cores of a very busy machine. Transactions a second, and in brackets those that failed.

| | old | new |
| --- | --- | --- |
| a popular row, 256 clients | 460, 544, 570 | 532, 608, 592 |
| 1,000 | 572, 580, 426 | 557, 614, 659 |
| 128, in the third second after a move (cause 3) | 193, 190, 219 | 493, 602, 465 |
| transfers, 256 | 986, 2,244 (1), 2,228 | 1,942, 1,853 (2), 1,408 |
| 1,000 (cause 2) | 492 (13), 1,941 (22), 270 (6) | 917, 1,545 (3), 1,833 |

Transfers so kept 47, 83 and 130% of their rate at 256, where the goal is 80. Their rate swings with the estimate of how many slots there should be, which rests on a handful of shared rows.
In one full run of the new build, 1,000 clients kept 95% and 100% of the best rate at the popular row, whole and split, and 73% and 98% in transfers.

**Left.** Baskets, which lock ranges, kept 49% whole and 69% split, in one run that was not profiled. The ranges that are held are still a list.
A wait for a range is compared with the waiters of its index one by one, and a holder's end looks at every waiter that guesses or has been stalled.
Waits for a new leader are not counted: the kinds of wait are sent between nodes, so a new one needs a new format.
