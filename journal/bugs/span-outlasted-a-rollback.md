# A span of locks outlasted a rollback to a savepoint

**How it showed.** A transaction claimed 150 rows by ranges, made a savepoint, claimed 300 more and rolled back to it. `SKIP LOCKED` then gave 194 of those 300.

**Cause.** 65,536 locks on keys, or 256 on ranges, are replaced by one span. It remembered only its first 1,024 locks, or 128 on ranges, and stayed whole if it stood for any more from before the savepoint.

**Fix.** The lock table knows each owner's savepoints. A span remembers those of the locks that it replaces, an earlier span among them, that were held at a savepoint which still exists. A rollback holds them again, 1,024 at a time
and under the span, and then undoes the span like any lock. A span is no longer stretched after a later savepoint. So a rollback leaves the claims that there were at its savepoint (UNDO-3 and UNDO-4 in `transaction/src/locks/savepoints.rs`).

What is remembered weighs no more than a transaction may hold: 524,288 keys or 2,048 ranges for each index. Beyond that, each savepoint has one span over the locks from before it, and none from after (UNDO-5).

A span that stands still claims the rows between its locks, with or without a savepoint. That was found here, and was [mended later](skip-locked-skipped-unclaimed-rows.md). Leaving the [first locks](cursor-read-ahead-of-a-bulk-write.md) out of a span narrows it, and no more. To tell any number of claimed rows from
their neighbours takes memory for each, and the lock table cannot spill. To wait or fail at a span instead would stop every worker beside a bulk update of its queue, which they now rightly pass.

**Test.** `a_rollback_to_a_savepoint_undoes_a_span_of_locks_however_many_came_before` on real processes, `a_rollback_leaves_the_claims_of_its_savepoint_however_many`, `many_savepoints_take_one_span_each_and_none_keeps_a_later_claim`.

**Cost.** Under savepoints a transaction's locks can take twice the memory. A bulk load after a savepoint takes up to 65,536 locks on keys before its span stretches again. A rollback past a span sorts the owner's locks under the leader's mutex.
A transaction that stands just short of a span makes and undoes one with each row that it rolls back: 77 ms each with 65,535 keys, against 0.7 ms before, on a busy machine. No format or protocol changed.

**Attacked.** An independent review read the lock table against its invariants, and ran a copy of it with small limits against a list of what was read and written. That took 20,000 random histories with nested and released savepoints,
stale keys, downgrades, waits for a span, table locks and a second owner. No read and no standing write lost its lock, nothing panicked, and each of four planted faults was caught. That model is not kept, since it needs the limits changed.
On real processes, whole and split, a second session tried 2,700 sampled rows after 44 such histories with up to 70,000 keys or 2,300 ranges at a time, and was held up by all. Loans, prepared commits and handovers were only read.
It found no bug, and measured the 77 ms above.
