# Smaller differences in subtables, keys and publications

**Found by.** An independent test.

**How it showed.** All but the layout differed from PostgreSQL 15.

| | cause |
| --- | --- |
| `ON CONFLICT ON CONSTRAINT` doubled a row | it took a key that was not valid yet |
| a replaced trigger stayed off in subtables | their copies kept their own state |
| a cascade passed over a child that a trigger had deleted | it was meant to; PostgreSQL gives 27000 |
| `DETACH` failed on the old orphans of a key that is not valid | it tested all the referring rows |
| rows broke the check that `DETACH CONCURRENTLY` added | the bound was written in the session's styles, and read back |
| an index that became a primary key ceased to be the replica identity | it got another oid |
| a declared layout was refused for a table with an attached subtable | it looked for the key by the name that the parent has for it |
| `pg_restore --jobs` left tables out of a publication | `pg_depend` had no rows for its members |

**Cause.** As in the table.

**Fix.** Each does what PostgreSQL does.

**Test.** `partitioned_keys.slt`, `partitioned_triggers.slt` and `publications.slt` in `tests/sql`.

**Cost.** `DETACH` reads a table with a key that is not valid under its lock.
