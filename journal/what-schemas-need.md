# What public schemas need

**Problem.** Six of ten public schemas loaded. The other four wanted an aggregate of their own, `vector`, a virtual generated column, a range type and an event trigger.

**Aggregates.** A step is a tenant's function, which may wait, while an accumulator is called in loops that do not: by groups, windows, threads and other partitions.
- *Make accumulators asynchronous.* All of those would pay for a rare feature. Not built.
- **Chosen:** *gather, then fold.* A built-in aggregate gathers each group's arguments, and so brings `DISTINCT`, `ORDER BY`, `FILTER`, windows and spilling. An expression above it calls the step.
  The cost is memory by the group's size, and a running window that is quadratic.

**`vector`** is four bytes for each dimension, which sort as the numbers do. So keys, comparisons and hashes needed nothing new, and a distance parses no text. The price is that `-0` becomes `0`.
**`ltree`** is its text, which sorts as PostgreSQL 15's paths do. The hyphen that 16 allows in a label sorts before the dot, and would need another form.

**A virtual generated column** is stored. Its formula is immutable, so only the moment of an error differs. Showing it as virtual would make `pg_dump` 15 write a default.

**Not built:** range types of one's own, `numrange` and multiranges, since a range here is two integers; event triggers, which need a superuser in PostgreSQL too; `money`, `xml`, geometry and MAC addresses.
The types' receive functions take `internal`, so no SQL can call them in PostgreSQL either.

## Ten that had not been looked at
They were named before any was read, as projects of commerce, billing or operations that keep their schema in plain SQL. Two that were too large to fetch, Cal.com and Coder, were replaced by Flowglad and Probo.
Each was run through psql, file by file, on PostgreSQL 18 and once on a whole tenant. **Eight loaded at the first try.**

| | files | |
| --- | --- | --- |
| BTCPay Server's first script, Documenso, Flexprice, Harbor, ThingsBoard, Trigger.dev | 1, 174, 137, 39, 7, 914 | load |
| Flowglad | 306 | loads. One statement fails on PostgreSQL too |
| Stripe Sync Engine | 43 | loads, once there is the role `postgres`, to which it gives a function. Without that it is seven |
| Probo | 762 | GiST's `inet_ops`, since added; and it renames the `NOT NULL` constraints of PostgreSQL 18, which have no names in 15 |
| LedgerSMB | 1 | table inheritance |

What a project's runner makes first was made on both: Harbor's table of migrations and Stripe's schema. Of the earlier four, Pagila now loads too, given the same role.
