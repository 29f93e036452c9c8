# Skip scans, and four smaller rules

**Problem.** [Rewriting conditions](rewriting-conditions.md) left five kinds of query at over 15 times PostgreSQL's time, and one seed of `make compare` that timed out.

Median ms of five runs in turn, and in brackets the worst, on 150,000 rows: quick builds, on a machine with three times as much work as cores. Each row is one change alone.

| query | PostgreSQL | before | after |
| --- | --- | --- | --- |
| `row_number() <= 20`, by an index | 2.2 (2.9) | 623 (1,135) | 2.1 (4.1) |
| the same, by a sort | 94 (100) | 1,324 (1,553) | 65 (98) |
| `EXISTS` within `EXISTS` | 2.4 (15) | 205 (249) | 2.9 (3.7) |
| `~ '^prefix'`, of 50,000 | 1.4 (3.6) | 40 (48) | 4.3 (12) |
| `starts_with`, of 50,000 | 1.5 (3.7) | 40 (81) | 2.3 (4.8) |
| an index's second column, under eight values | 6.7 (33) | 75 (97) | 10 (13) |
| three rows `INTERSECT` a table | 30 (47) | 459 (507) | 102 (144) |
| `EXCEPT` | 35 (49) | 375 (515) | 132 (141) |

- **A rank's bound is a `LIMIT`.** PostgreSQL stops the window, but still sorts everything. As a stage of the query, the bound also reaches the choice of index and the bounded sort, and the executor needs nothing new.
- **A second column.** PostgreSQL 15 reads the whole index, which is cheap there. Here that costs nearly as much as the table, and locks as much. A skip scan seeks each first value instead, and locks only the gaps between them.
  It is offered only where every other path reads everything, so no statement that had an index is sampled for it. It finds all its values before it reads a row, one round trip each when split, which was not measured.
  A first column of many values still means a scan of the table.
- **`INTERSECT`** could have put the smaller side first by estimate. Reading both by turns needs none, and serves `EXCEPT` too. It still reads the larger side, at three to four times PostgreSQL's time. Looking its rows up was not built.
- **Seed 990007** had a query of 11 joins that spent the planner's effort, after which nothing was hashed. A join is now hashed then unless an index has a column of its condition.
  That query read 1,242,913 rows in 3.9 s on a whole tenant, and now 1,513 in 28 ms.

**What the comparison still reports.** In seven seeds of about 250, a plan by chance over the large table outlasted the tool's minute on a busy machine. One had a `LIMIT` among values of `char(n)` that are equal but for their spaces. Three differed in an error, whose causes are inferred from their schemas.
PostgreSQL fails to check a foreign key again after `ALTER COLUMN TYPE` if forced row security hides the parents. And it makes that key anew, which then acts after the table's other keys. Here it keeps its place.
