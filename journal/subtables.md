# Partitioned tables: each subtable is a table

**Problem.** Four of nine public schemas stopped at `PARTITION BY`, and a month of orders must go without a delete of each row.

**Options.** Weighed on paper; only the chosen ones were built.

*Where the rows are.*
- *One table, with the bound as a prefix of its keys.* `ATTACH` and `DETACH` would copy rows, and a subtable could have no index of its own.
- **Chosen:** *a table each.* Storage, splits, moves, backups and the change stream then need to know nothing.

*How a plan reads them.*
- *A `UNION ALL` of the subtables,* each with slots of its own. A frame would grow with their number, and a write or a correlated subquery would need translating for each.
- **Chosen:** *all scans fill the parent's slots.* A subtable is planned as a copy of itself with its columns in the parent's order (`Catalog::ordered_like`).
  One sieve prunes by constants when planning, and by parameters and outer rows when running.

*What a statement locks.*
- *Each subtable that it may read.* With a parameter that is all of them, for each statement.
- *Each one as it is reached.* A change in between would give 40001 after rows had been sent.
- **Chosen:** *only the table that it names,* while a change of a subtable locks its ancestors. The cost is that an open transaction which has truncated one subtable holds up all.
  The bounds are in the parent's entry, so two overlapping `ATTACH`es conflict.

*How they are cut.*
- *Each by itself.* An old month has no trace and a coming one no rows, so neither would be placed with its families.
- **Chosen:** *folded into one model* before the cutter sees them, and unfolded after (`partitioner/src/folding.rs`). The cutter itself did not change.

**Left out.** `ATTACH` does not prove its bound from a check, since it reads a large table before it locks anyway. `DETACH CONCURRENTLY` is one short transaction:
readers here never hold a writer up, so there is nobody to outwait.

**Found by PostgreSQL's scripts,** after our own had passed: `SET DEFAULT` took the subtable's default and not the root's; a moved row met the policies before
its new subtable's trigger; an invalid index was adopted as valid.

## Figures
Three nodes on one machine, in memory, on the quick build.

| | whole | in four partitions |
| --- | --- | --- |
| `pgbench`, scale 8, 8 clients, median tps of three runs of 5 s: plain; 16 ranges; 16 hashes | 559; 747; 754 | 319; 344; 354 |
| the slowest of 200 inserts a second while a subtable of 100,000 rows is dropped, three times | 7, 7, 14 ms | 25, 101, 99 ms |
| the same without a drop | 6 ms | 15 ms |

The runs of `pgbench` differed by up to a factor of two among themselves, on a host that stole 6%, so they show only that nothing is far slower.
Its load took 1.8 s into a plain table, and 4.7 s into 16 subtables.
