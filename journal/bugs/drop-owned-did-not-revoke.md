# DROP OWNED did not act as REVOKE does

**Found by.** An independent test of the fixes for roles.

**How it showed.** Any member of a group could remove what the group had granted to others. The owner's `DROP OWNED` left what those had passed on.

**Cause.** It edited the lists of privileges by a rule of its own.

**Fix.** It is `REVOKE ALL ... CASCADE` by its caller, on each object.

**Test.** `tests/sql/drop_owned.slt`.

**Cost.** None.
