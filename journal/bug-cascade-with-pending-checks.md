# A key could not be dropped while a child had deferred checks

**How it showed.** Seed 715031 of `make compare`: `DROP CONSTRAINT ... CASCADE` at the parent got 55006 for the child.

**Cause.** Every table that a statement changed had to be without pending checks. PostgreSQL does not ask that of a table that only loses a foreign key to CASCADE.

**Fix.** Nor is it asked here. The checks of a constraint that is gone were already dropped.

**Test.** `tests/sql/foreign_keys.slt`.

**Cost.** None.
