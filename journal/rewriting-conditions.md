# Rewriting conditions

**The problem.** `make bench-queries` had no bad plan left, but the planner had been built against it. Two lists of queries were then written to find what it lacked,
on the same two million rows. About 30 of their 112 took over 80 times PostgreSQL's time. Each had read a whole table for a few rows.
pretix with 50,000 orders showed one more kind.

Figures are the best of three runs in ms, of `quick` builds on a machine with several times as much work as cores. Only the orders of magnitude count.

| change | query | PostgreSQL | before | after |
| --- | --- | --- | --- | --- |
| conditions enter a `UNION` | a view of two tables, by a key | 0.4 | 704 | 0.8 |
| its arms are merged | its newest four | 0.2 | 943 | 0.8 |
| windows stream | `lag` on a page | 0.2 | 883 | 0.4 |
| truths | optional filters | 0.5 | 51 | 0.9 |
| truths | `id > $1 AND id > $2` | 0.2 | 142 | 0.4 |
| an `OR` is factored | the join's condition in each arm | 0.5 | 1,413 | 0.7 |
| strict functions reject padding | `LEFT JOIN ... WHERE lower(c.email) = $1` | 0.5 | 502 | 0.6 |
| the same, for a full join | by a key of one side | 0.3 | 390 | 0.4 |
| a row's `IN` is a join | two composite keys | 0.5 | 47 | 0.5 |
| computed columns reach indexes | a view's `lower(email)` | 0.2 | 70 | 0.4 |
| `NOT` moves inward | `NOT (id < $1)` | 0.2 | 89 | 0.4 |
| `ctid` is looked up | deleting ten rows | 0.4 | 163 | 0.8 |
| a `LIMIT` is weighed against hashing | the newest of each, by `LATERAL` | 0.2 | 101 | 0.6 |

**Parameters.** PostgreSQL folds `$1 IS NULL OR x = $1` because it plans with the values. Here literals are lifted, and a plan serves all values. Three ways were weighed:
1. *Both plans under a test at run time.* Exponential in the number of optional filters.
2. *Planning such a statement for each run.* Binding costs more than most statements do.
3. *The planner asks for truths,* as it already asked for estimates. Each combination that occurs gets a plan, which may have variants by size of its own. This was built.

Unlike a wrong estimate, a wrong truth gives a wrong answer. So only immutable expressions are asked about, and the key of a plan has every answer exactly.
The same questions prove a partial index's predicate, and find the tighter of two bounds.

**A range that nothing competes for.** pretix puts `organizer_id = ?` in every query. With one organizer that index has the whole table, and was followed to 200,000 rows, one lookup each:
657 ms for a search against PostgreSQL's 60, and 210 with a scan. Sampling for every such statement would cost each tenant that wakes 78 seeks a table. So the range is presumed short, and watched.
The first long run puts the statement in doubt.

**`NOT IN`** could have had a set that spills. As an anti-join it spills with the hash table, and can use an index. A nullable column needs a second pass for NULLs, so its small sets stay sets.
One that is small and selective got slower: 99 lookups took 15 ms, and PostgreSQL's set 1.4.

**Left,** each over 15 times PostgreSQL's time:
- `row_number() OVER (...) <= 20` in an outer query does not stop the window.
- An `EXISTS` within an `EXISTS` does not drive the outermost table.
- `~ '^abc'` and `starts_with` are no ranges.
- A condition on an index's second column reads the table, and `INTERSECT` hashes its right side however large.
- Once the planner's effort is spent, every relation is guessed at 1,000 rows, and nothing more is hashed. In seed 990007 of `make compare`, a join of 13 relations
  then makes 41,000 scans of other partitions, and ran past that tool's minute on a busy machine. The build before these changes has the same plan, and took 9 s with its profile.
