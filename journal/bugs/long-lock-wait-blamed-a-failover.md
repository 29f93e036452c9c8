# A long wait for a lock ended in 40001 just as its holder committed

**How it showed.** On a split tenant, whoever had waited over 10 s was told of a failover that never was.

**Cause.** A waiter gives up on a commit that stays prepared, since a partition must then be down. It timed its own wait, and not the prepare, and
every commit across partitions is prepared for a flush.

**Fix.** The commit must also have been prepared for 10 s, or be one that the leader has inherited.

**Test.** `a_long_wait_for_a_lock_outlasts_its_holders_commit_across_partitions`.

**Cost.** None.

**Attacked.** An independent review only read the fix and reran its script, and found nothing.
