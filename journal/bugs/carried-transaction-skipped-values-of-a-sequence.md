# A transaction that was carried through a move skipped values of a sequence

**Found by.** `volatile_cursors.slt`.

**How it showed.** Once, under load, `currval` was 91 where a loop had drawn 100 values after a `setval`.

**Cause.** By reading. A leader gives back the rest of its block before it hands over. A transaction that drew after that reserved 32 values and used one, and the next leader began beyond them: 60 + 31 is 91. Besides, a split transaction dropped its spare values at each statement within a function.

**Fix.** A leader that is handing over reserves one value at a time. Spare values are given back.

**Test.** `a_transaction_that_is_carried_through_moves_leaves_no_gap`. On real processes, 15 moves beside a client that drew left five gaps of 31 before the fix, and none after it.

**Cost.** A draw during a handover takes a commit.
