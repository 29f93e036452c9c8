# A comparison with no collation was made for rows that the query leaves out

**Found by.** `make compare`, seeds 75 and 81.

**How it showed.** A query and an `UPDATE` got 42P22 from a row that a join or another condition leaves out. PostgreSQL's plan never compared that row's texts.

**Cause.** Such a condition was tested as early as any other.

**Fix.** In a `WHERE` it is tested after the joins and the other conditions, also if the conflict is in a subquery. Any plan must test the rows that are left.

**Test.** `tests/sql/own_orders.slt`, `tests/sql/rookery/late_conflicts.slt`, and those seeds.

**Cost.** Only statements with such a conflict have other plans. One in a join's `ON`, or in a subquery that is joined, can still fail where PostgreSQL's order of joins spares it.

**Seed 23** was such a case, and there the comparison was wrong. A policy made a view unreadable, and PostgreSQL's plan found the join's other side empty first. It fails under another plan, so both answers are right.
A run now ends at such a statement, but only if PostgreSQL itself gets 42P22 from counting the rows of a table or a view that it names. A conflict in the statement's own conditions is still compared.
