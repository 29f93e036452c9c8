# An upsert's WHERE read rows that row security hides

**Found by.** An independent test of roles.

**How it showed.** A role read every column of any hidden row whose key it named, through the `WHERE` of `ON CONFLICT DO UPDATE`.

**Cause.** That condition was computed before the policies were asked about the row.

**Fix.** The policies come first. For a while a `WHERE` that read nothing of the row was let go ahead of them, since PostgreSQL 15.18 then passed the row over. 15.20 refuses that too, and so does Rookery.

**Test.** `tests/sql/rookery/hidden_values.slt`, and `tests/sql/own_orders.slt`.

**Cost.** None.
