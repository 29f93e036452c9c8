# A pipeline that failed had committed its first part

**How it showed.** An UPDATE, then `CREATE UNIQUE INDEX CONCURRENTLY`, then another UPDATE, before one Sync: the client got 23505, and the
first UPDATE was committed. `DISCARD TEMP` at the head of a pipeline committed by itself.

**Cause.** Between two Syncs there is no block, so the statement was let in, and its sequel commits whatever is open. `DISCARD TEMP` did not
ask whether it was the last of its transaction.

**Fix.** The leader refuses with 25001 a statement that leaves a sequel, if another has run in its transaction. Those that PostgreSQL
commits at once, such as `DROP INDEX CONCURRENTLY`, do not count. At the head of a pipeline it commits by itself, as in PostgreSQL. `DISCARD
TEMP` commits only if it is the last.

**Test.** The end of the story `tests/protocol/pipelines`.

**Cost.** None.

**Attacked.** An independent review ran about 1,500 random scripts of pipelines, savepoints, portals, cursors, COPY, temporary tables and
advisory locks, on whole and split databases beside PostgreSQL 15. No difference that it found was in a row. `DISCARD ALL` in the middle of a
pipeline was [still accepted](discard-all-in-a-pipeline.md) where PostgreSQL refuses it, and committed nothing. By reading, it found that a later fix could [silence a
pipeline's COMMIT](portal-silences-a-commit.md).

A portal that was only bound counted as a statement that had run, so `CREATE INDEX CONCURRENTLY` after it was refused, which PostgreSQL
allows. It now counts from its first Execute. The same story tests it.
