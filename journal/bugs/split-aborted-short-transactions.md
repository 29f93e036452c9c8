# A split aborted short transactions if several were always open

**Found by.** An independent check of the promises.

**How it showed.** Twelve clients with transactions of half a second got 40001 from each split.

**Cause.** A fence spared a transaction for one second, and counted against it the time that it had queued for the serial lock. Its anchor did not know if that queue was at the home.
None was spared once the move had slowed its writers, nor one that had been carried. One that took a session's advisory lock waited for the very fence that waited for it.

**Fix.** FENCE-1 and THROTTLE-4. Youth lasts five seconds, and waits for soft locks or the throttle do not count. A first statement that queues at a fence begins again unnoticed. A later one that is being slowed goes on at once.
The fence lets in the lock holder of a transaction that it waits for.

**Test.** `transactions_of_up_to_five_seconds_outlast_a_split_though_many_are_always_open`, `short_transactions_that_a_move_has_slowed_outlast_its_fence`.

**Cost.** Where slow transactions are always open, the last fence holds new ones up for as long as those take, up to five seconds, where it was one.

An independent test of this fix found that writers of thousands of rows made that fence fail, and come again and again. That has [a fix of its own](split-aborted-heavy-writers.md).
