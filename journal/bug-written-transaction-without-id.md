# A transaction that had written said that it had no id

**How it showed.** `pg_current_xact_id_if_assigned()` was NULL after an INSERT, which tells a client that nothing was written and a retry is
safe.

**Cause.** An id is assigned only when it is asked for, and these functions did not ask.

**Fix.** They assign one if the transaction has writes.

**Test.** `a_transaction_that_has_written_has_an_id`.

**Cost.** None, for transactions that do not call them.
