# The catalog lacked operators, and forgot an unlogged sequence

**Found by.** PostgreSQL's regression scripts.

**How it showed.** `pg_operator` and `pg_aggregate` were empty. A dump lacked `UNLOGGED` for a sequence without an owner. `variance` failed if its sum had over 131,072 digits.

**Cause.** Nothing filled those tables, a sequence had no place for the clause, and the sum was held to the range of `numeric`.

**Fix.** The tables list what is built in. From format 10 a sequence keeps the clause. The sum is exact.

**Test.** `tests/sql/kept_clauses.slt` and `own_orders.slt`.

**Cost.** None.
