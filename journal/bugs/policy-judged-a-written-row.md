# A policy judged an update after the row was written

**Found by.** An independent test of functions and triggers.

**How it showed.** On a table with any trigger, a user made itself an admin: the policy's function read the new row, which vouched for itself.

**Cause.** The check had to see what BEFORE triggers make of the row, and so was put after the whole update.

**Fix.** An update is two steps, and the check stands between them, for `UPDATE`, `ON CONFLICT` and `MERGE`.

**Test.** `tests/sql/policies_before_writes.slt`.

**Cost.** None.
