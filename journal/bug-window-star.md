# t.* was spread among the arguments of a window function

**How it showed.** `lag(t.*)` was `lag(a, b)`.

**Cause.** The arguments were bound as the fields of a row are.

**Fix.** They are bound one by one, as for any other function.

**Test.** `tests/sql/arguments.slt`.

**Cost.** None.
