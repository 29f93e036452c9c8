# 40P01 came where PostgreSQL has no deadlock, and came back for ever under a savepoint

**How it showed.** Two transactions got 40P01 over a DELETE's empty range, keys without rows, `ON CONFLICT DO NOTHING`, or writes that they had undone. A block that was retried from its savepoint met
the same deadlock 50 times in 50, and the other transaction waited all along.

**Cause.** Any cycle of write locks was called a deadlock. That error leaves a transaction open under a savepoint, and a rollback to it keeps its locks.

**Fix.** A wait counts as PostgreSQL's only if it is for a claim on one row that exists, or on a new key that the waiter would insert too, and that claim was not undone (`transaction/src/locks/standing.rs`). Any other cycle
is a 40001, which ends the whole transaction. So a block gets 40P01 once, and if it meets the same transaction again, one of the two ends. The locks cannot go at the rollback as they do in
PostgreSQL, since the client may use what it read under them. No lock is granted or freed otherwise than before.

**Test.** `only_a_deadlock_that_postgresql_has_too_is_called_one`, `a_deadlock_that_is_retried_from_a_savepoint_does_not_come_back_for_ever`.

**Cost.** In doubt it is 40001, so some deadlocks that PostgreSQL has too are no longer 40P01: those through a range, through a row that the waiter has yet to test, or through a lock beyond a transaction's first 1,024.
An insert visits the lock table twice more. On a split database the first statement after a rollback to a savepoint takes one more round trip. Not measured.

**Attacked.** An independent review read the fix, and played the story of the savepoint's test on real processes. Without the fix the deadlock came back at every retry, and with it, it came once.
