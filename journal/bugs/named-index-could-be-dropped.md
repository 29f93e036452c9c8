# An index could be dropped while a default named it

**How it showed.** After `DEFAULT 'item_id'::regclass`, `DROP INDEX item_id` succeeded. PostgreSQL refuses with 2BP01.

**Cause.** [The search for such defaults](named-relation-could-be-dropped.md) was made only for tables, views and sequences.

**Fix.** It is made for an index too, also when that goes with its table or column.

**Test.** `tests/sql/object_names.slt`.

**Cost.** Dropping a table searches the defaults and checks once more for each of its indexes. Not measured.

**Attacked.** An independent review compared drops with PostgreSQL 15, and found two faults. Both are mended, with tests in `object_names.slt`. An index that a view named could still be dropped. And `DROP TABLE a, b` was refused if a check of `b` named `a` or its index and used no column, since such a check did not count as a part of its table.
`ALTER COLUMN TYPE` under a named index is accepted, where PostgreSQL refuses; here the index keeps its oid.
