# Small differences in PL/pgSQL

**Found by.** An independent test of functions and triggers.

**How it showed.** `FOUND` kept its value when `INTO STRICT` failed. `MOVE RELATIVE` past the end set it. `'5'` became zero in a variable of `interval
hour`. A `FETCH` within a cursor's loop gave 34000.

**Cause.** Each was a case that the interpreter lacked.

**Fix.** Each now does what PostgreSQL does.

**Test.** `tests/sql/loops_and_records.slt`.

**Cost.** None.
