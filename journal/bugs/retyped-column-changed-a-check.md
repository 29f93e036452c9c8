# A change of type gave a check another meaning

**Found by.** An independent test of the planner.

**How it showed.** After `numeric` became `int`, `n / 2 = 1` within CASE, IS TRUE, IS DISTINCT FROM, NULLIF or a row divided integers, and let other rows in.

**Cause.** A formula is spelled with its former types first. The speller left the rarer forms, and all within them, as they were written.

**Fix.** For this use it goes into those too (`system/spelling/rare.rs`).

**Test.** `tests/sql/retyped_checks.slt`.

**Cost.** None.
