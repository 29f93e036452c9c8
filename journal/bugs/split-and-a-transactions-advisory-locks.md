# A split aborted the holder of an advisory lock, and a move then freed the lock

**Found by.** Independent tests of splits.

**How it showed.** A transaction that had only taken `pg_advisory_xact_lock` got 40001 from a split. If a leader moved before an aborted transaction's client was told, another got its lock.

**Cause.** An advisory lock makes its transaction a writer, so that it does not give way, and a fence aborts writers. A handover carried no aborted transaction.

**Fix.** FENCE-3: one that is a writer only for such locks goes on in a view and keeps them, each under its savepoint. It is carried at every partition, since its lock is freed if its anchor does not know it, and it is lost in a failover.
An independent test of this fix found that it was not told of that, so its locks are confirmed after each statement.
CARRY-5: an aborted transaction is carried too, and none of its calls gets past the former leader. In a database that is split already, FENCE-3 needs format 9.

**Test.** `a_reader_that_has_kept_its_advisory_lock_is_told_when_a_failover_loses_it`, `a_reader_with_advisory_locks_outlasts_splits_merges_and_moves`, `an_aborted_writer_keeps_its_advisory_lock_through_later_moves`.

**Cost.** A fence that aborts writers may stay up 2 s longer, for one that has written only away from its anchor. After the handover the holder gets 40001 if it writes or takes another such lock.
