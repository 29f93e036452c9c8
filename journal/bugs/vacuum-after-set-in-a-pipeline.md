# VACUUM was accepted after SET in a pipeline

**How it showed.** `SET` and then `VACUUM`, with no Sync between them, both succeeded, where PostgreSQL gives 25001. So it was after `SHOW`, `PREPARE`, `CLOSE` and the rest of their kind, and with `DISCARD ALL` and `CONCURRENTLY`.

**Cause.** Only the leader noted that a transaction had run a statement, and it never sees these.

**Fix.** The gateway notes its own, and each step says so. PostgreSQL also refuses such a statement after `VACUUM`, `CREATE INDEX CONCURRENTLY` or `REINDEX CONCURRENTLY`, though
not after `DISCARD ALL`. Nothing is left uncommitted by those, so that is still accepted.

**Test.** `crates/server/cli/tests/protocol/pipelines`.

**Cost.** Such a pipeline now fails, as on PostgreSQL. A step has one more field.

**Attacked.** An independent review compared 90 other sequences with PostgreSQL 15: after a Sync, a simple query, an error, a block, `COMMIT AND CHAIN` and `DISCARD ALL`, by both protocols. All agreed.
