# A read-only transaction was refused an advisory lock

**How it showed.** `pg_advisory_xact_lock` and its kin got 25006 after `BEGIN READ ONLY`, in a whole database.

**Cause.** Such a transaction runs on a snapshot, and holds no locks.

**Fix.** The lock is taken as for the session, prolonged to the transaction's end, and let go of by the session.

**Test.** `a_read_only_transaction_holds_its_advisory_locks_until_it_ends`.

**Cost.** Each further statement confirms the lock. To take a key exclusively after sharing it gets 0A000. As in PostgreSQL's SERIALIZABLE,
the snapshot may be older than the lock.
