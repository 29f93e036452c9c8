# SET ... = DEFAULT through a view took the table's default

**How it showed.** `UPDATE tasks SET priority = DEFAULT` stored 5, where PostgreSQL stores NULL.

**Cause.** The assignment was bound as if it were to the table.

**Fix.** It means the view's own default, and a view has none.

**Test.** `tests/sql/older_views.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, nested views, lists of columns, and identity and generated columns. No
difference.
