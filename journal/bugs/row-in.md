# A whole row IN a subquery was missed

**How it showed.** `DELETE FROM live WHERE live NOT IN (SELECT wanted FROM wanted)` deleted rows that matched, once any row of the
subquery held a NULL.

**Cause.** The set was sorted as for a comparison field by field, because its expression looked like a row, and was then searched
as a set of single values.

**Fix.** The binder decides once, and tells both (`Yield::Set`).

**Test.** `tests/sql/rows_in_subqueries.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, 19 forms with ANY, ALL, constructed, nested and null rows. No difference.
