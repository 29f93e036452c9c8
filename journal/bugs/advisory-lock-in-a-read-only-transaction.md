# A read-only transaction was refused an advisory lock

**How it showed.** `pg_advisory_xact_lock` and its kin got 25006 after `BEGIN READ ONLY`, in a whole database.

**Cause.** Such a transaction runs on a snapshot, and holds no locks.

**Fix.** The lock is taken as for the session, prolonged to the transaction's end, and let go of by the session.

**Test.** `a_read_only_transaction_holds_its_advisory_locks_until_it_ends`.

**Cost.** Each further statement confirms the lock. To take a key exclusively after sharing it gets 0A000. As in PostgreSQL's SERIALIZABLE,
the snapshot may be older than the lock.

**Attacked.** An independent review compared it with PostgreSQL, whole and split: errors, chained transactions, cursors, `pg_advisory_unlock_all`, and a session's lock on the same key. Only the differences that
docs/compatibility.md lists showed. A deadlock of two such transactions got 40P01, a closed connection freed the lock, and after a move of the leader the next statement or the commit got 40001.
