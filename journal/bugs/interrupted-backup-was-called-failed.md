# A restore seemed to fail because its first backup was interrupted

**Found by.** The simulator, at seed 70 of the crash points of restores to a moment.

**How it showed.** A database that had just been restored showed the failure "it was interrupted".

**Cause.** That was the failure of its first scheduled backup, which a crash had interrupted. The schedule recorded any error as a failure, and then
waited a minute to try again.

**Fix.** An interruption is tried again, and is a failure only once it has lasted for 15 s.

**Test.** `a_scheduled_backup_that_a_failover_interrupts_has_not_failed`, and `make crash-points`.

**Cost.** None.
