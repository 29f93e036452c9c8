# A MERGE that read no column was held to the policies for SELECT

**Found by.** Review of row security.

**How it showed.** It inserted a row where PostgreSQL updates one.

**Cause.** Those policies were always applied.

**Fix.** They apply only if it reads a column of its target, as for `UPDATE`.

**Test.** `tests/sql/assumed_roles.slt`.

**Cost.** None.

**Attacked.** An independent test showed that `DO NOTHING` counts as reading in PostgreSQL. It now does here.
