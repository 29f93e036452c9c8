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
