# A ping succeeded after the session's advisory lock was lost

**Found by.** An independent test of drivers.

**How it showed.** After a failover another session had the lock, and its former holder went on answering empty queries, SHOW and BEGIN.

**Cause.** Only a step at the leader found the loss.

**Fix.** While a session holds such locks, what the gateway would answer alone first takes an empty step.

**Test.** `no_ping_succeeds_once_an_advisory_lock_is_lost`.

**Cost.** A round trip for each such command of a session that holds locks.
