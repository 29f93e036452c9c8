# A key could not be dropped while a child had deferred checks

**How it showed.** Seed 715031 of `make compare`: `DROP CONSTRAINT ... CASCADE` at the parent got 55006 for the child.

**Cause.** Every table that a statement changed had to be without pending checks. PostgreSQL does not ask that of a table that only loses a foreign key to CASCADE.

**Fix.** Nor is it asked here. The checks of a constraint that is gone were already dropped.

**Test.** `tests/sql/foreign_keys.slt`.

**Cost.** None.

**Attacked.** An independent review ran eighteen transactions against PostgreSQL 15, on a whole database: with other pending foreign and unique keys, a dropped column or table, a key that is added again, `ROLLBACK TO` after the drop, `TRUNCATE`, a change of type and a table that is its own parent. Every answer was the same, and no orphan committed under a key that remained.
