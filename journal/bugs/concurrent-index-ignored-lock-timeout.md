# `CREATE INDEX CONCURRENTLY` ignored `lock_timeout`

**How it showed.** Behind an open transaction, and with a `lock_timeout` of 1 s, it went on until its `statement_timeout` of 6 s. PostgreSQL 15 gives 55P03 once it has waited that long for any one transaction.

**Cause.** So as to hold nobody up, it waits in a lock's queue only for a moment, and tries again. It did not learn who was in its way, so it could not tell one long transaction from many short ones, where PostgreSQL succeeds.

**Fix.** If `lock_timeout` is set and an attempt has found the table busy, the gateway makes a survey in the middle of the next, as `pg_blocking_pids` would. The statement gets 55P03 when it finds a transaction in its way
that it had found there `lock_timeout` ago (`gateway/src/blockers.rs`). An index that was already added stays invalid, as in PostgreSQL. A survey that misses the wait only puts the error off.
To wait in the queue for `lock_timeout` would have been simpler, but would stop the table's writers for as long.

**Test.** `an_index_is_given_up_once_one_transaction_has_been_in_its_way_for_lock_timeout`, whole and split, and `short_transactions_do_not_add_up_to_the_lock_timeout_of_an_index`.

**Cost.** Up to five surveys a second while such a statement is held up, which count against the tenant's own. The error comes about half a second late, and later if surveys are slow. No format or protocol changes. Not measured.

**Attacked.** An independent review reran the script three times, and compared twelve kinds of holder with PostgreSQL 15 on real processes, whole and split. With a third node paused, 55P03 still came, and a cancel request took effect at once.
It found a false 55P03, which the fix had brought: short transactions that were sent in one query have one start, and so were taken for one long one. They are now told apart by the owner of their locks
(`transactions_of_one_query_do_not_add_up_to_the_lock_timeout_of_an_index`, which failed before). Behind a transaction that has only read, the index is built where PostgreSQL, at `SERIALIZABLE`, gives 55P03.
The test that replaced the script is stricter: it has the same limits, and demands 55P03 within a second of them.

A second independent review attacked the telling apart, on real processes, whole and in three partitions, and found nothing. Behind short transactions the index was built: in one query with `COMMIT; BEGIN`, either `AND CHAIN` or an advisory lock,
in a pipeline, and outside a block. Behind a long one 55P03 came after 1.3 to 1.4 s: whether it idled, kept writing, kept rolling back to a savepoint, was one statement, was the second of its query, or stood among short ones.
Each case ran once, with no fault. Both tests of short transactions fail with the fix taken out.

**Later.** With a `lock_timeout` of 1 ms the error once came after 1,254 ms. The leader ended each attempt by that timeout too, so its wait was too short for most surveys to see. Now only the gateway heeds it.
