# A deferred exclusion constraint let an overlap commit

**Found by.** An independent test of locks.

**How it showed.** With [1,10) booked, one statement added [5,6) and [2,3), and a trigger removed the last. The other two both committed.

**Cause.** An entry is compared only with its neighbours. [2,3) stood between the two when [5,6) was checked, and its own check was dropped because it had gone.

**Fix.** The check of an entry that has gone passes to the entry after it, and comes after those that are due already.

**Test.** `tests/sql/deferred_exclusion.slt`.

**Cost.** Up to four more reads for each row that goes before its check.
