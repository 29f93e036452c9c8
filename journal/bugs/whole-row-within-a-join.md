# pg_dump stopped at a view that used a whole row within an aliased join

**How it showed.** After the table had gained a column, `pg_get_viewdef` got 0A000. [The fix of dumped views](dumped-views.md) had brought that.

**Cause.** A source within an aliased join was always restated as a subquery, whose whole row would lack the new column.

**Fix.** One whose whole row is used stays a table and gets aliases, unless the join names its columns by their places or is used as a whole row itself. Those forms are still a known issue.

**Test.** `dumps::what_a_dump_restates_means_what_it_did`, with the views `within_a_join` and `within_two_joins`.

**Cost.** None.

**Attacked.** An independent review made eleven views over aliased joins, and then added columns, added namesakes of the other side's columns, or renamed. Each time it ran what `pg_get_viewdef` gave, here and on PostgreSQL 15, and the rows were the same. It did not run `pg_dump` itself.
