# Some answers still hid the loss of an advisory lock

**Found by.** Review of the fix for pings.

**How it showed.** After a failover another session had the lock, and Flush with Sync, Close with Sync, `ROLLBACK`, an empty `COMMIT` and savepoints
all succeeded for its former holder.

**Cause.** The locks were confirmed for a list of messages that need no leader, and the list was incomplete.

**Fix.** One rule: before ReadyForQuery follows a success, the locks are confirmed unless a step has done that since the last one. So nothing fails
after a commit. They are confirmed beside a transaction that is lost, too.

**Test.** `no_ping_succeeds_once_an_advisory_lock_is_lost`, with 18 kinds of message and state.

**Cost.** A round trip for each such message of a session that holds locks.
