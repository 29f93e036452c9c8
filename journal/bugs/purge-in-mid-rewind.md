# A purge in the middle of a rewind left a copy of the rows

**Found by.** An independent test of the operator's tools.

**How it showed.** The rewind went on, and all rows stayed as `NAME.rewinding`.

**Cause.** Nothing called the rewind off, and at its end it was only marked as failed.

**Fix.** A purge first erases the rewind, and a rewind that finds its database purged erases itself (REWIND-5).

**Test.** `a_purge_in_the_middle_of_a_rewind_leaves_no_copy`.

**Cost.** None.
