# A leader that was replaced before its followers handed over without a drain

**How it showed.** In the record of [the promise check at d6e1c5d](../promise-checks.md), readers got 40001 during `db move --cell`. With that order alone and no fault, 14 were lost in 8 of 27 moves.
With no load, `BEGIN`, `SELECT`, the move and another `SELECT` showed it in six of nine new clusters.

**Cause.** A leader is replaced last if it can be. But if the only new node that it has a link to yet is in its own zone, nobody else may make way for that node. The other voters were then not the goal,
and the replica ended the swap by handing over at its next tick, with no drain. [An earlier fix](move-with-another-goal-lost-readers.md) kept a changed goal from doing that, and only that.

**Fix.** A replica no longer hands over by itself for a swap. Whoever pursues the goal drains and hands over whenever it finds the leader being swapped out. That also ends the race that the earlier fix left.

**Test.** `a_leader_that_is_replaced_before_its_followers_has_its_readers_give_way`. The model's stand-in for that layer now hands over in the same case. Its bounds and its checks are as they were.

**Cost.** Such a move can wait for open writers twice, for up to about 8 s each time. If its order is given up meanwhile, the swap lasts until the next order, as the last swap of a move always did. Not measured.

**Attacked.** An independent review found nothing. By reading, no swap waits for an order that it did not need before: an heir has no goal, so it never ended a swap unasked.
The case that showed the bug (seed 951727, `move-cell` alone) passed with 19 moves, and another seed with 33 moves, drains and kills. With no load, the reader was lost in six of nine new clusters before the fix, and in none of nine after it.
Then an open writer held the swap of a leader that went first, and one of these was killed for 12 s: the joiner, a node that had yet to join, the whole new cell with its steward, the leader. Each time the database took writes meanwhile,
and the move ended within 9 s of the restart. Only the leader's death lost the reader. A move of a directory, a repair after `fleet forget` and a move that spares sessions were only read.

The model's stand-in is as strict as it was: its bounds and checks are the same, and it hands over where `approach` now does. The model does not check that a move ends, nor did it.
