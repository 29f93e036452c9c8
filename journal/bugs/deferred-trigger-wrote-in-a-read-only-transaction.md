# A deferred trigger wrote in a read-only transaction

**Found by.** An independent test of transactions.

**How it showed.** After an `INSERT` and `SET TRANSACTION READ ONLY`, the commit fired a deferred trigger that wrote. PostgreSQL gives 25006.

**Cause.** The whole commit was let off `READ ONLY`, for the sake of `ON COMMIT DROP`.

**Fix.** Only `ON COMMIT` is let off, which comes after the deferred triggers. A first fix let those write what is temporary, and with that let their DDL and their locks on rows through. Now a temporary table gets its usual 0A000. As in PostgreSQL, a commit first releases its savepoints, which ends a `READ ONLY` that was set under one.

**Test.** `tests/sql/read_only_commit.slt`.

**Cost.** In a read-only transaction with savepoints, `COMMIT` takes a round trip of its own.
