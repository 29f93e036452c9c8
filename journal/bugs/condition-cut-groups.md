# A condition that tells equal keys apart cut groups and windows

**Found by.** An independent test of the planner.

**How it showed.** A sum over a `citext` key that was joined to a `text` column was of only some of its rows.

**Cause.** A condition that reads only the keys of a grouping was tested beneath it, though equal keys need not be identical.

**Fix.** With such a key (`citext`, `numeric`, floats, `char`, `interval`, `jsonb`, rows), only a comparison of its own type goes beneath.

**Test.** `tests/sql/chosen_rows.slt`.

**Cost.** Other conditions on such keys are tested after the grouping.
