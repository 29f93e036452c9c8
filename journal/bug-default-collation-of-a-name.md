# A dump lost `COLLATE "default"` on a column of type `name`

**How it showed.** `pg_attribute` said "C" for such a column, so `pg_dump` left the clause out, and `lower` of the loaded column kept to ASCII.

**Cause.** `collation_named` did not know "default", so the column was shown with the collation of its type.

**Fix.** It knows it.

**Test.** The end of `tests/sql/rookery/casing.slt`. The known issue's script, which asked the same, failed before the fix and passed after it.

**Cost.** None.
