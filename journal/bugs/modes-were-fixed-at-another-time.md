# A transaction's modes were fixed at another time than in PostgreSQL

**Found by.** An independent test of sessions.

**How it showed.** `SET TRANSACTION ISOLATION LEVEL` got 25001 after `LOCK`, `NOTIFY` or `SET CONSTRAINTS`. `SET TRANSACTION NOT DEFERRABLE` was accepted after a query.

**Cause.** Any statement that the leader ran counted as a query, and a mode could always be set to what it was.

**Fix.** The gateway notes when PostgreSQL would have taken its snapshot. `READ WRITE` is still refused after any statement at the leader, which may have put the transaction on a snapshot by then.

**Test.** `tests/sql/transaction_modes.slt`.

**Cost.** None.
