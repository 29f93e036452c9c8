# Rows live in slots, and there is one join

## The problem
The executor has to stream, be suspended between any two rows as plain owned data, and cost little
for a lookup by primary key. It also has to cover outer joins, LATERAL, correlated subqueries and
recursion, each of which is usually its own operator with its own way of passing values down.

## The options
- **Each step hands a row to its parent.** Joins concatenate rows, column numbers change with the
  join order, and outer values need a second mechanism.
- **Every column of the statement has a slot in one frame**, and steps fill slots. Chosen.

Only the second was built, so there is no figure for the first.

With slots, the inner side of a join, a lateral item and a correlated subquery are all a plan that
reads slots which it does not fill. So there is one join, the nested loop, and hashing is a step
of its own that keeps its input's rows and is probed on each run. A correlated subquery on an
unindexed column gets the hash table too, with no rule for turning subqueries into joins. Whatever
is cached (a hash table, a subquery's value, a WITH query's rows) records the outer values that it
was computed from, and is dropped when they differ.

## What it measures
Single runs through a local cluster, on a table of 200,000 rows, while the machine was busy:

| query | seconds |
| --- | --- |
| `count(*)` | 0.047 |
| GROUP BY into 1,000 groups | 0.115 |
| correlated EXISTS on an unindexed column | 0.48 |
| self-join, 200,000 probes | 0.87 |

6,000 random queries (all joins, subqueries, set operations, windows, updates and deletes, over
small tables with NULLs and mixed indexes) were run here and on PostgreSQL 15. PostgreSQL refused
296; the answers to the others were the same.

## Wrong guesses
- An equality was taken to leave 1% of a table. On 200,000 rows that made `a.k = 3 AND b.k = a.k`
  scan, and so lock, all of `b`. It now leaves at most 100 rows: a needless lookup costs a constant.
- Bounding the depth and the number of joins was thought to bound planning. 390 joins, inner and
  left in turn, took 13 s in one call that cannot yield. With a budget for estimates they take 0.4 s.
- 50,000 volatile GROUP BY keys took 141 s to bind. Key lists now have the select list's limit.
- Values share their memory, so an array of 3,000 copies of one 10 MB string was free until it was
  written out. Rows and arrays are now measured when they are built.

## Left out
Nothing spills: a statement that holds 512 MiB fails with 53200. Grouping always hashes, even when
an index gives the order. A window frame whose start moves is summed again for each row.
