# A dump lost `COLLATE "default"` on a column of type `name`

**How it showed.** `pg_attribute` said "C" for such a column, so `pg_dump` left the clause out, and `lower` of the loaded column kept to ASCII.

**Cause.** `collation_named` did not know "default", so the column was shown with the collation of its type.

**Fix.** It knows it.

**Test.** The end of `tests/sql/rookery/casing.slt`. The known issue's script, which asked the same, failed before the fix and passed after it.

**Cost.** None.

**Attacked.** An independent review loaded the output of a real `pg_dump`, with such columns in tables, arrays, `CREATE TABLE AS`, `ALTER ... TYPE`, a generated column and both kinds of view. `lower` gave the same before and after.
Two differences from PostgreSQL remain, in the catalog alone: an index's own `COLLATE "default"` on a `name` is not shown, and `information_schema.columns` has `default` for such a column and NULL for a plain `name`, where PostgreSQL has NULL and `C`.
