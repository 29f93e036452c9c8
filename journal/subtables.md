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
`RTT=1ms DURATION=5 scripts/subtables`: three nodes and the load on six cores, in memory, on the quick build. The rest of the machine was saturated.

| | whole | in three partitions |
| --- | --- | --- |
| `pgbench`, scale 8, 8 clients, median tps of three runs: plain; 16 ranges; 16 hashes | 276; 283; 280 | 167; 187; 230 |
| the slowest of 200 inserts a second while a subtable of 100,000 rows is dropped, three times | 37, 18, 28 ms | 108, 119, 292 ms |
| the same just before each, without a drop | 40, 31, 20 ms | 101, 140, 296 ms |

The split runs of `pgbench` differed by up to a half among themselves. Generating its rows took 3.1 s into a plain table, and 5.0 and 6.1 s into 16 subtables, once each.
The split tenant was as slow without a drop as with one, so this does not show that a drop stays under 50 ms there. Before a change locked its names in two rounds, a quieter machine gave 25, 101 and 99 ms, and 15 without a drop.
