# A comparison with no collation was made for rows that the query leaves out

**Found by.** `make compare`, seeds 75 and 81.

**How it showed.** A query and an `UPDATE` got 42P22 from a row that a join or another condition leaves out. PostgreSQL's plan never compared that row's texts.

**Cause.** Such a condition was tested as early as any other.

**Fix.** In a `WHERE` it is tested after the joins and the other conditions, also if the conflict is in a subquery. Any plan must test the rows that are left.

**Test.** `tests/sql/own_orders.slt`, `tests/sql/rookery/late_conflicts.slt`, and those seeds.

**Cost.** Only statements with such a conflict have other plans. One in a join's `ON`, or in a subquery that is joined, can still fail where PostgreSQL's order of joins spares it.
