# After DROP COLUMN, a view with column aliases read and wrote the next column

**How it showed.** A view of `person AS p (unused, shown)` showed the password once the first column was dropped.

**Cause.** A view's text is bound again at each use, and a dropped column had lost its place in the list.

**Fix.** Within a view, a column that has since been dropped keeps its place (`Binder::keep_places`), also under the alias of a join.

**Test.** `tests/sql/older_views.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, aliases of tables, joins and views after DROP COLUMN, reading and writing.
It also started this build on views that 371472b had stored, and those that had shifted were right again.
