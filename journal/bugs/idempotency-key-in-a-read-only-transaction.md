# A read-only transaction could take an idempotency key only if its database was split

**How it showed.** `BEGIN READ ONLY; SET LOCAL rookery.idempotency_key = ...` got 25006 on a whole database, and committed on a split one.

**Cause.** A whole database's read-only transaction leaves its anchorage for a snapshot at its first step, and a key is a row. A split one starts with locks.

**Fix.** A transaction whose first step is its key is not put on a snapshot, so the key works on both. After a first query it is 25006 on both: a snapshot keeps no record of reads by which a later write could be serialized.

**Test.** `a_read_only_transaction_takes_an_idempotency_key_only_before_its_first_query`.

**Cost.** On a split database, a key that is set after a read-only transaction's first query, or by `set_config` in it, is now refused. One with a key takes locks, as any writer does. Speed was not measured.

**Attacked.** An independent review read the fix, and tried on real processes, whole and split, a write in such a transaction (25006), its key again after a rollback (free) and after a commit (RK001). It found nothing.
