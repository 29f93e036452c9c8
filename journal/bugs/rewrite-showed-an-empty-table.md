# A function saw a table empty while it computed its new rows

**Found by.** An independent test of functions and migrations.

**How it showed.** `ALTER COLUMN TYPE ... USING code_of(boss)`, where the function read the same table, turned the whole column to NULL and succeeded. So did a volatile default of a new column, and a refresh whose function read the view.

**Cause.** The table was saved with its new, empty storage before the values were computed.

**Fix.** Meanwhile the transaction's catalog shows the table as it was (`ddl/former_table.rs`). If a function writes or alters it, the statement fails with 55006, since that change would go with the old rows.

**Test.** `tests/sql/rewritten_tables.slt` and `tests/sql/rookery/definitions.slt`.

**Cost.** Two more copies of the catalog for a refresh, or a rewrite that calls a function; not measured.
