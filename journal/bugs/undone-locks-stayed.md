# Locks that `ROLLBACK TO` had undone still counted as claims

**How it showed.** `SKIP LOCKED` skipped a row whose `FOR UPDATE`, `UPDATE` or `DELETE` had been rolled back to a savepoint, until that transaction ended. `NOWAIT` got 55P03 for it, and `pg_try_advisory_xact_lock`
said false of a key that had been given up so. A `LOCK TABLE` or `ALTER TABLE` that was undone kept everybody out. `NOWAIT` also failed for a row that a writer had only read.

**Cause.** A rollback to a savepoint changed no lock, since the client may use what it has read. And the leader heard of it only with the next statement.

**Fix.** Each lock since the savepoint becomes one that reads the same columns and claims nothing (`transaction/src/locks/savepoints.rs`). An advisory lock is freed, and so is that of `LOCK TABLE` on the rows if nothing
was read under it. The gateway tells the leader at once, and the leader the other partitions. As in PostgreSQL, an error does the same for the innermost savepoint. That message names the last step, so one that comes late undoes no later write.
`NOWAIT` falls back on the lock that goes past readers, as `SKIP LOCKED` did. A foreign key's lock now has the mark of `FOR KEY SHARE`, so that neither takes it for a mere read.

A write to such a row, or a plain `FOR UPDATE`, still waits for the transaction, and a deadlock that comes back through it is still a 40001. That cannot be otherwise: the row has been read, and if it changed, a transaction that
went on to read it again would have seen two states. A span of many locks that also stood for one from before the savepoint was not undone ([since fixed](span-outlasted-a-rollback.md)).

**Test.** `skip_locked_gives_a_row_whose_claim_was_undone`, `a_rollback_to_a_savepoint_frees_all_but_what_was_read`, `nowait_goes_past_a_read_but_not_past_a_foreign_key`,
`a_deadlock_does_not_come_back_for_ever_through_a_row_that_is_claimed_again`, and the lock table's story `savepoints`.

**Cost.** `ROLLBACK TO`, or an error under a savepoint, takes a round trip to the leader, and on a split database one more, for up to a second. One more request between nodes, `Action::Undo`. `SKIP LOCKED` now skips a row that an open
transaction's foreign key refers to, as PostgreSQL does. Speed was not measured.

**Attacked.** An independent review read the lock table, and ran 36 cases on real processes, whole and split, in which something was locked before a savepoint, or read or learned from an error under it (unique and foreign keys, failed and undone DDL,
names, `LOCK TABLE`), and another session then tried to change it. One kind was unguarded: [an undone span before a `LOCK TABLE`](undone-span-lost-its-reads.md). Five clients that wrote on what they had read under an undone savepoint showed no write skew. Each node was paused during
the undo, for 0.3 s (the transaction committed rightly) and for 1.3 s (it got 40001), and no lock was left. `an_undo_that_is_lost_repeated_or_late_undoes_nothing_else` and `no_sequence_of_rollbacks_frees_a_write_that_stands_or_a_read` are new.

It also tried to close what was open: one lock from before the savepoint kept a whole span. A span was made to remember its first 1,024 locks, or 128 on ranges, and was undone if it had no others from before
(`a_span_is_undone_but_for_its_locks_from_before_the_savepoint`). That limit has [since gone](span-outlasted-a-rollback.md).
