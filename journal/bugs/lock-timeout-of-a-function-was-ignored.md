# A function's `lock_timeout` was ignored

**Found by.** Review of the fix of lock timeouts.

**How it showed.** After `SET LOCAL lock_timeout` in a function or a `DO` block, or under a function's `SET` clause, a wait for a row or a table went on without a bound.

**Cause.** The transaction was told the limit once, when the statement began.

**Fix.** Every change of settings within a statement, and every undoing of one, goes through `Context::change_settings`, which tells the transaction.

**Test.** `lock_timeouts::`, whole and split.

**Cost.** None.
