# An UPDATE of a view could read its table's key

**Found by.** An independent test of roles.

**How it showed.** `UPDATE view SET note = ctid` showed a primary key that the view leaves out.

**Cause.** `ctid` is the row's key, and was offered for any target.

**Fix.** A view has none, as in PostgreSQL.

**Test.** `tests/sql/rookery/hidden_values.slt`.

**Cost.** None.
