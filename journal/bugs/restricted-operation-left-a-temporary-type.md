# A materialized view's function could leave a temporary type to whoever refreshed it

**Found by.** Going through PostgreSQL's published security fixes.

**How it showed.** `CREATE TYPE pg_temp.name` succeeded within a refresh, and then shadowed a permanent type in the refresher's session.

**Cause.** Nothing restricted it.

**Fix.** A restricted operation changes nothing in a temporary schema.

**Test.** `tests/sql/rookery/hidden_values.slt`. `tests/sql/published_holes.slt` has the published holes that Rookery never had.

**Cost.** None.
