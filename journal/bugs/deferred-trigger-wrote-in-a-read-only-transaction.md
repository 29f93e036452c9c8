# A deferred trigger wrote in a read-only transaction

**Found by.** An independent test of transactions.

**How it showed.** After an `INSERT` and `SET TRANSACTION READ ONLY`, the commit fired a deferred trigger that wrote. PostgreSQL gives 25006.

**Cause.** The whole commit was let off `READ ONLY`, for the sake of `ON COMMIT DROP`.

**Fix.** A deferred trigger may then write only the rows and sequences that are temporary. Its DDL and its locks on rows are still let through. As in PostgreSQL, a commit first releases its savepoints, which ends a `READ ONLY` that was set under one.

**Test.** `tests/sql/read_only_commit.slt`.

**Cost.** In a read-only transaction with savepoints, `COMMIT` takes a round trip of its own.
