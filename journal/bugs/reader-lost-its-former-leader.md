# A long reader was lost when its node led again

**How it showed.** A reader of a snapshot, such as `pg_dump`, got 40001 with no fault: on a split database when a leader moved away and back, and on a whole one when its node handed over twice.

**Cause.** Such a reader goes on at its former leader. A node remembered one former leader and one `Site` for each partition, so a later term displaced the earlier.

**Fix.** The door keeps all former leaders that are still in use. Sites are kept by partition and term, and a guest's work goes to the one that has it (`Coordinator::host_of`).

**Test.** `a_reader_outlives_leaders_that_leave_and_come_back`, whole and split.

**Cost.** None that we know of.

**Attacked.** An independent review read the fix, ran its scripts again, and had readers pause for up to 2 s while all leaders of a split database went round three nodes. Every reader saw the right sum.
