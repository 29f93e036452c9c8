# A listener that kept up was cut off, and notifications queued without a bound

**Found by.** Review of the fix for many listeners, and an independent test under stress.

**How it showed.** A listener at another node than the leader's got 57P01 under a flood of notifications, though it read them at once. The queue was
found by reading.

**Cause.** That fix gave each poll 32 KiB, however few listeners there were. And transactions that had committed waited behind an earlier one for up
to a minute, however many they were.

**Fix.** Listeners divide 4 MiB among them, with 32 KiB to 1 MiB for each poll. Once 64 MiB are queued, a transaction that notifies gets 40001 before
it commits.

**Test.** `a_poll_takes_much_unless_there_are_many_listeners`, `only_so_much_queues_behind_a_commit_that_is_not_settled`.

**Cost.** None.
