# Some expressions were computed less often than in PostgreSQL

**Found by.** Reading the manual's own list of differences.

**How it showed.** A volatile operand of `IN (columns)`, or a subquery in `BETWEEN`, was computed once. A row that OFFSET skipped could not fail. An
invalid regular expression matched nothing if an index had no row with its prefix. `ntile` gave NULL for all rows if the first had a NULL argument.

**Cause.** Each was a shortcut.

**Fix.** The shortcuts are taken out, or kept to where nobody can tell.

**Test.** `tests/sql/evaluation_order.slt`.

**Cost.** The outputs of rows that OFFSET skips are computed.
