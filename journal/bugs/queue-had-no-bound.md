# A wait in a queue that moved had no bound

**Found by.** Review of the promises.

**How it showed.** A statement could wait for an update lock or the serial lock for as long as the crowd ahead of it took.

**Cause.** The limit of 30 s had been [taken out](../waits-that-remain.md#a-queue-that-moves-has-no-limit), to spare a long queue its aborts.

**Fix.** It is back.

**Test.** `a_wait_in_a_queue_that_moves_is_bounded`.

**Cost.** In a crowd at one row whose turns take over 30 s in all, those at the back get 40001 again. The story of 50 shoppers who each pause for 1.3 s now has 20.
