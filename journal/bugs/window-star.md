# t.* was spread among the arguments of a window function

**How it showed.** `lag(t.*)` was `lag(a, b)`.

**Cause.** The arguments were bound as the fields of a row are.

**Fix.** They are bound one by one, as for any other function.

**Test.** `tests/sql/arguments.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, `t.*` in other window functions, in PARTITION BY, and in ten other kinds
of expression. Only the type of a row differs, as it did.
