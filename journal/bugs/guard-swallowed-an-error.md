# A WITH query that failed was read as empty

**Found by.** An independent test of [the fix for guards](guard-failed-a-join.md).

**How it showed.** `NOT IN (SELECT ... FROM kept)` held for every row, so a DELETE removed the rows that were to be kept. 021c5893 gave the error.

**Cause.** That fix dropped a guard's data error, for the filter to raise again. But a WITH query's state does not outlive an error.

**Fix.** Only the error of an expression that has no state is dropped. No other place goes on after an error of a query.

**Test.** `tests/sql/evaluation_order.slt`.

**Cost.** None.
