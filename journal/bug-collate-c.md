# COLLATE "C" was ignored

**How it showed.** `lower('É' COLLATE "C")` was `é`, and ILIKE likewise.

**Cause.** All collations here order text alike, so none was kept. But they differ in which letters have a case.

**Fix.** An expression carries its collation, from a clause or a column. Under "C", `lower`, `upper`, `initcap` and ILIKE keep to
ASCII. Two places still ignore it: regular expressions, and the definition of an index, whose stored entries must keep their
meaning. A query does not use such an index.

**Test.** `tests/sql/arguments.slt`.

**Cost.** An index on `lower(c)`, where `c` has the collation "C", no longer serves queries. Not measured.
