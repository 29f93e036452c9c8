# A volatile field of a row was computed twice

**How it showed.** `(nextval('s'), 1) < (1, 2)` was false for a new sequence, and drew two numbers.

**Cause.** The comparison becomes `a < x OR (a = x AND b < y)`, which has the first field twice.

**Fix.** Such a field is put in a slot first.

**Test.** `tests/sql/volatile.slt`.

**Cost.** None.
