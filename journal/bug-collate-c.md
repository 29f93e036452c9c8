# COLLATE "C" was ignored

**How it showed.** `lower('É' COLLATE "C")` was `é`, and ILIKE likewise.

**Cause.** All collations here order text alike, so none was kept. But they differ in which letters have a case.

**Fix.** An expression carries its collation, from a clause or a column. Under "C", `lower`, `upper`, `initcap` and ILIKE keep to
ASCII. Two places still ignore it: regular expressions, and the definition of an index, whose stored entries must keep their
meaning. A query does not use such an index.

**Test.** `tests/sql/arguments.slt`.

**Cost.** An index on `lower(c)`, where `c` has the collation "C", no longer serves queries. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, the collation through views, unions, WITH, joins, groups and indexes. It
was lost in `unnest` in FROM, and in a table that a query fills; both are mended, and in `arguments.slt`. The two places named above still answer otherwise than
PostgreSQL, and a cast to `name` does not bring the collation "C".
