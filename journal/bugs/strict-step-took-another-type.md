# An aggregate's step became strict, and its first input was stored as its state

**Found by.** An independent test of newer SQL.

**How it showed.** After `ALTER FUNCTION ... STRICT`, a text was stored in a `bigint` column, and each read of that row failed with XX001.

**Cause.** Only `CREATE AGGREGATE` checked that the first input can pass for the state.

**Fix.** The same check is made wherever the aggregate is bound (42P13).

**Test.** The end of `tests/sql/outdated_rows.slt`.
