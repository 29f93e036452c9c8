# A condition on outer rows failed a join that matched nothing

**Found by.** An independent test of [the fix for guards](errors-that-postgresql-does-not-give.md).

**How it showed.** `LEFT JOIN k ON id = ref::int AND a / b > 0` divided by zero for a row whose `ref` was NULL.

**Cause.** That fix computed such a condition before the search, and raised its error.

**Fix.** A data error there lets the search go on. The condition is in the filter too, which raises it if a row is found.

**Test.** `tests/sql/late_errors.slt`.

**Cost.** None.
