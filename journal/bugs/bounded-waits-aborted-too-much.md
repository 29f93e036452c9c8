# The bounds on waits for idle writers aborted transactions that had no need to fail

**How it showed.** An attack on [those bounds](idle-writer-hangs-a-full-pool.md) got 40001 in three cases that end well on PostgreSQL:
1. A transaction read and then wrote a row of a writer that was busy for 25 s.
2. A write waited 20 s for an idle holder of `LOCK ... IN SHARE MODE` or of `FOR SHARE` on a range, or such a `LOCK` for an idle writer.
3. On a split tenant, a worker took a job with `FOR NO KEY UPDATE SKIP LOCKED` ahead of a query that was waiting, and failed at `COMMIT`.

**Cause.** 1. A query overtook after 15 s whether or not anybody was idle. 2. Any read lock on a range was taken for a search, which PostgreSQL does not lock.
3. A split transaction that is young and has not waited does not certify, but one that goes ahead of the queue can be overtaken by a query that has waited since before it began.

**Fix.** 1. It overtakes after 15 s only if a writer at that partition is idle, and otherwise after 60 s. 2. A lock that reads a mark is no search. 3. Going ahead of a query counts as having waited.
Each only makes somebody wait for longer, so no answer changes.

**Test.** `a_read_waits_for_a_writer_that_is_busy_and_may_then_write_the_row`, `a_wait_that_postgresql_has_too_outlasts_an_idle_holder`,
`a_worker_that_has_gone_ahead_of_a_query_commits_though_it_is_then_overtaken`. `a_read_does_not_wait_for_ever_for_a_writer_that_is_busy` holds the longer bound. The worker's test was seen to fail without its fix.

**Cost.** A full pool now stands still for 60 s, and not 15 s, if the writer polls, or itself waits for one that is idle at another partition. Such a worker spends one more round on its commit. Speed was not measured.

**Attacked.** An independent review held seven other waits that PostgreSQL has too for 26 s on real processes, whole and split: three modes of `LOCK`, three row locks on ranges, and `ALTER TABLE`. All ended well. So did a read and write behind a writer that was busy for 22 s with inserts, `SELECT 1` or `pg_sleep`.
Two cases still get 40001. A writer that sends only `SHOW` counts as idle. And if the writer reads its row back while both kinds are new, the waiting query overtakes it at once, since that counts as cheaper than giving up an update lock ([since fixed](reread-aborts-the-one-behind.md)). The third case was only read.
