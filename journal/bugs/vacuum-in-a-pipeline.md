# VACUUM was accepted after a write in a pipeline

**How it showed.** An `UPDATE` and then `VACUUM`, with no Sync between them, both succeeded. PostgreSQL gives 25001, and the update is undone. So it was with `REINDEX CONCURRENTLY` and `DROP INDEX CONCURRENTLY`.

**Cause.** Of the statements that no block may hold, only `CREATE INDEX CONCURRENTLY` was refused in a pipeline, since only that one commits what came before it here.

**Fix.** Each is refused once its transaction has run another statement (`Worker::execute`). Several of them may still follow each other.

**Test.** `crates/server/cli/tests/protocol/pipelines`.

**Cost.** Such a pipeline now fails, as on PostgreSQL.

**Attacked.** An independent review compared 135 pipelines with PostgreSQL 15: fifteen statements of upkeep, each before or after a write, a query, `SET`, `COMMIT`, `ROLLBACK` or another such statement. Apart from `CLUSTER` and `REINDEX SCHEMA`, which get 0A000, every write had the same fate.
Two differences remain, in which PostgreSQL gives 25001 and Rookery runs the statement: after `SET`, and a `VACUUM` after most others of its kind. The first has [since been fixed](vacuum-after-set-in-a-pipeline.md).
