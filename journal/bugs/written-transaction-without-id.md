# A transaction that had written said that it had no id

**How it showed.** `pg_current_xact_id_if_assigned()` was NULL after an INSERT, which tells a client that nothing was written and a retry is
safe.

**Cause.** An id is assigned only when it is asked for, and these functions did not ask.

**Fix.** They assign one if the transaction has writes.

**Test.** `a_transaction_that_has_written_has_an_id`.

**Cost.** None, for transactions that do not call them.

**Attacked.** An independent review compared 28 cases with PostgreSQL 15, whole and split: DDL, RETURNING, a WITH that writes, pipelines,
writes that match no row. None said NULL with a write outstanding. It is still NULL, where PostgreSQL has an id, after `FOR UPDATE`, `LOCK
TABLE`, or a write that failed or (in a whole database) was rolled back to a savepoint.
