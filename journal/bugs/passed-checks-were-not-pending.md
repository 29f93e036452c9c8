# A table was altered while its deferred checks were pending

**Found by.** Reading the manual's own list of differences.

**How it showed.** `ALTER TABLE`, `TRUNCATE`, `DROP TABLE` and `CREATE INDEX` succeeded where PostgreSQL gives 55006.

**Cause.** A child that finds its parent at once leaves no check.

**Fix.** The transaction remembers which deferred constraints were passed in that way.

**Test.** `tests/sql/tables_in_use.slt`.

**Cost.** None.
