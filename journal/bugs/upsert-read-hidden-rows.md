# An upsert's WHERE read rows that row security hides

**Found by.** An independent test of roles.

**How it showed.** A role read every column of any hidden row whose key it named, through the `WHERE` of `ON CONFLICT DO UPDATE`.

**Cause.** That condition was computed before the policies were asked about the row.

**Fix.** The policies come first.

**Test.** `tests/sql/rookery/hidden_values.slt`.

**Cost.** None.
