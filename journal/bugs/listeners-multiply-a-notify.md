# Listeners multiplied a large NOTIFY, and were lost in a planned move

**Found by.** Independent tests under stress, and of drivers.

**How it showed.** 300 listeners took a node of 1 GiB past 2.5, idle ones kept 16 MiB each, and 900 froze it for seconds. Now and then a move ended
listeners with 57P01.

**Cause.** Each poll searched and copied a whole transaction's notifications. A poll that the handover woke could ask whether the leader had moved
before that was marked.

**Fix.** Notifications go out in batches of 32 KiB, and only to listeners that want some of a batch. The poll asks under the handover's own lock.

**Test.** `a_listener_is_given_only_small_batches_that_have_something_for_it`. The race needs two threads, and has no test of its own.

**Cost.** A round trip for every 32 KiB that a listener hears.
