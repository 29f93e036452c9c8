# ON COMMIT DELETE ROWS left orphans

**Found by.** An independent test of [the fix for ON COMMIT](on-commit-ran-as-the-client.md).

**How it showed.** A temporary table that kept its rows referred to one that had been emptied.

**Cause.** That fix took out the DELETE, and with it the check of foreign keys.

**Fix.** The commit gets 0A000, as in PostgreSQL.

**Test.** `tests/sql/on_commit.slt`.

**Cost.** None.
