# COLLATE "C" was ignored

**How it showed.** `lower('É' COLLATE "C")` was `é`, and ILIKE likewise.

**Cause.** All collations here order text alike, so none was kept. But they differ in which letters have a case.

**Fix.** An expression carries its collation, from a clause or a column. Under "C", `lower`, `upper`, `initcap`, ILIKE and regular
expressions keep to ASCII. So they do in an index, and one that an earlier build filled is [built again](stale-indexes.md).

**Test.** `tests/sql/arguments.slt`.

**Cost.** To change the collation of a column that an index computes with rewrites its table. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, the collation through views, unions, WITH, joins, groups and indexes. It
was lost in `unnest` in FROM, and in a table that a query fills; both are mended, and in `arguments.slt`. Regular expressions and indexes were mended after that
review. A cast to `name` does not bring the collation "C".
A second review compared 1,596 lists in brackets under "C" with PostgreSQL 15, with and without regard to case. No difference.
