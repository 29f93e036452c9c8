# A materialized view could be refreshed under an open cursor

**Found by.** An independent test of cursors.

**How it showed.** `REFRESH`, `ALTER` and `DROP MATERIALIZED VIEW` succeeded while a cursor of the same session read the view. PostgreSQL gives 55006. The cursor gave the right rows.

**Cause.** The list of commands that a cursor refuses had only those for tables.

**Fix.** It has these too.

**Test.** `tests/sql/tables_in_use.slt`.

**Cost.** None.
