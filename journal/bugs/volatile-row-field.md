# A volatile field of a row was computed twice

**How it showed.** `(nextval('s'), 1) < (1, 2)` was false for a new sequence, and drew two numbers.

**Cause.** The comparison becomes `a < x OR (a = x AND b < y)`, which has the first field twice.

**Fix.** Such a field is put in a slot first.

**Test.** `tests/sql/volatile.slt`.

**Cost.** None.

**Attacked.** An independent review compared some forty forms with PostgreSQL. The fix had brought three faults, all fixed, with cases in `volatile.slt`. A later field was computed even if an earlier one decided,
so that it drew a number too many. A `CHECK` with such a comparison was refused. And `DISTINCT` did not know it again in `ORDER BY`, nor a volatile `BETWEEN` or `CASE`, since each had a slot of its own.
A volatile operand of `BETWEEN` is computed once, where PostgreSQL does so twice, and a row that is tested for NULL is computed where PostgreSQL may skip it. Those were left.
