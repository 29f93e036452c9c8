# Joins, subqueries and groups by cost

**The problem.** `make bench-queries` was written first. At a million rows in each of two schemas, the release build of the day took 6.1 times PostgreSQL's
time (geometric mean of 69), and 29 operations took over five times as long. Seven took over 200 times as long, and each of those read a whole table for a few rows.

All figures here are median milliseconds of one run of the benchmark, on a machine with twice as much work as cores. "Before" had link-time optimisation, and "after" is a `quick` build,
which has none. The two were not run in turn, so only large factors mean anything.

| change | operation | PostgreSQL | before | after |
| --- | --- | --- | --- | --- |
| grouping in an index's order | a page with counts of lines | 1.0 | 3,547 | 1.8 |
| incremental sort | the newest orders, then by total | 0.6 | 417 | 1.4 |
| `EXISTS` drives | orders with a product | 1.0 | 267 | 1.4 |
| `IN` is probed | a customer's paid orders | 0.6 | 189 | 1.0 |
| union of indexes | an agent's or an account's tickets | 0.9 | 276 | 1.4 |
| anti-join, hashed | unpaid orders | 64 | 2,237 | 491 |
| order and method of joins | a week's report | 21 | 908 | 54 |

**Semi-joins are not a kind of relation.** The usual way gives the join orderer semi-joins, with a rule for starting from a deduplicated inner side. Here a subquery
already was either a probe or a sorted set, and a set could already drive an index. So the planner only turns one form into the other. Scans that claim rows
keep their rules for locks, since what they see is still a condition. The price: a set drives by one column, so a second correlated column must be fixed by a constant, or is probed afterwards.

**A union** is an append of scans and a `Distinct` on the row's key. It needed no new step.

**A `LIMIT` over a join** used to make an ordered start cost a twentieth. Now the join is costed twice from each start: whole, to learn what share of the first table's rows
survives, and then for as many as the limit needs. The second may look up what the first would hash.

**Costs lean towards lookups,** since a scan locks what it reads. A whole table costs 2,000 rows more than it has, and up to 200 lookups are never given up.

**A hash table that spills** stays a table that any step can probe, with its rest sorted into blocks. A Grace join would have served only plain joins, and not subqueries or full joins.
Probes in no order read a block each, so a join that may reorder its outer rows sorts them first. One that must keep their order is slow, and has not been timed.

**In a split tenant** a join reads 1,024 outer rows ahead and starts their scans in one round, and each partition follows entries to the rows that it has. On loopback, the same build
before and after `fleet upgrade`: a week's report 1,536 and 246 ms, an account's agents 1,422 and 255. 2,000 parents with their children, at a round trip of 1 ms, take 145 ms split and 34 whole.
Running the whole join at the partitions was not built. By lookups it was estimated to gain nothing over hashing at the anchor with four partitions, and by hashing it needs state that outlives a request.

**What went wrong.**
- The sample took an account of 6,000 rows for one of 12. Its runs are read outwards from the middle of a gap, which for a key of two columns is where the first changes. Those pairs are no longer counted.
- After an overrun, the planner turned to another index on the same column, with the same wrong estimate. An overrun now counts for every path that restricts no more.

**Checking.** `/*+ random_plan(N) */` leaves every choice to chance, spills hash tables at a few rows, and cuts scans into tiny morsels. `make compare` asks each query three more times so.
PostgreSQL's `enable_*` settings would have cost every statement a look at them, and reach fewer plans.
