# A statement waited for update locks anew at each partition

**Cause.** Each part of a transaction counted its own waits, so a scan of eight partitions could wait eight times its `lock_timeout`.

**Fix.** The anchor adds up the slow calls of a statement, and tells each partition (`Mark::WaitedForUpdateLocks`). The shorter limit for holders that are stalled is still each partition's own.

**Test.** `a_statement_does_not_wait_for_update_locks_anew_at_each_partition`.
