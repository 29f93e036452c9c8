# Items of IN that read columns were given a common type

**How it showed.** With `code char(3)` and `other text`, `code IN (other, 'de')` ignored trailing blanks that `code = other` does
not.

**Cause.** PostgreSQL finds a common type only for the items that read no column of the present query. Here it was found for all.

**Fix.** The others are compared one by one, unless all have one type anyway.

**Test.** `tests/sql/arguments.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, mixed strings, numbers and times, in groups, indexes, checks and a dump.
One difference is left: an aggregate of a constant counts as reading a column. An index that 371472b filled from such a list kept its old entries: see [stale indexes](stale-indexes.md).
