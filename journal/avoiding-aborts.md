# Avoiding the aborts that an application never retries

**Problem.** Our benchmarks retry on 40001, and shops do not. At 1 ms and with 8 shoppers, django-oscar lost 47 checkouts of 200 and Vendure 56 of 150
(68 and 83 when split). Every transaction must stay strictly serializable. What is built is described in [docs/contention.md](../docs/contention.md).

All figures here are from a shared machine whose load was twice its cores, with three cores for the shop and four for the servers. Rates
that were not measured side by side differ by a third for that reason alone. Counts of failures are firmer.

## The evidence
Each abort was first given a cause and both statements (`db explain`). Of those 103 failures on whole tenants:

| | Oscar | Vendure |
| --- | --- | --- |
| a reader gave way, and then wrote | 32 | 48 |
| a deadlock of upgrades | 15 | 8 |

The rows were the stock, which both read whole and write some twenty statements later, and Vendure's table of customers, which it searches
without an index and then adds to. Half of the victims never write the stock: they only add to a basket, having read it. On PostgreSQL
Vendure's stock is simply wrong afterwards, by about 70 items after 150 checkouts, and 2 checkouts in 2,000 deadlock.

## The rivals
All were built behind one setting (c364103, removed in the commit after it). Failures, and checkouts a second, on a new database with 8 shoppers:

| | Oscar, of 200 | | Vendure, of 150 | |
| --- | --- | --- | --- | --- |
| nothing | 47 | 4.1 | 56 | 1.8 |
| replay a victim, with its `now()` and its sequence values, if all that it had shown is unchanged | 49 | 4.8 | 36 | 2.5 |
| update locks on every read, until it is seen not to be written | 4 | 4.0 | 1 | 2.6 |
| the same, with overtaking and replay | 2 | 3.5 | 0 | 2.1 |
| queue every transaction before it begins | 0 | 1.1 | 0 | 0.8 |
| learned update locks, and the serial lock where their order varies | 0 | 3.1 | 1 | 2.2 |
| **the same, with overtaking** | 0 of 300 | 3.3 | 0 of 200 | 2.6 |

**Replay** cannot help where it matters. An ORM reads whole rows, so the victim has shown the very count that the winner changes. It saved only
Vendure's search for a customer, whose answer stays empty. It would also hide failovers, which nothing else does, but it costs every transaction a copy of its
steps and replies, and a second way to break R3. So it was removed, and with it the choice of a victim that can be replayed.

**Update locks alone** deadlock as soon as two baskets list two products in opposite orders. Both have then shown a row, and one must fail. **Queueing
everything** never fails, at a third of the rate. What was kept queues only what must be queued, and finds out what that is without failing first.

## The design
- **The new locks are soft.** They sit beside the lock table and decide no answer. So a wait for one can be given up in a deadlock, an idle holder can be
  robbed, and a tenant whose home is down goes on without. That is also what keeps a second connection from hanging. A real write lock at the
  read would have been less code, but a mere SELECT would then block writers for as long as it idles.
- **Overtaking** is the one part that an answer depends on. Whoever fills a basket reads several products, and deadlocks with a checkout that
  writes them. Writes are buffered, so the reader can take the committed value and come first. Without it, those readers would need the serial lock too.
- **Nothing is learned by failing,** since one failure in the first hundred is already too many. A new context runs alone, and a new
  database runs everything alone for a few rounds. Meanwhile those in the queue count as concurrent, and show which rows they would have shared.
- **A query that finds all its rows is run twice,** first without locks, and locks them in order. With the serial lock instead, whoever waited
  for a popular product held up everybody, and Oscar ran nearly one at a time.
- **Near misses.** Five made-up mixes under pgbench, 8 clients with skewed keys, lost from 5% to 42% at first. Update locks and the serial lock left
  13% where one kind sums reservations and adds one while another deletes them and writes the stock, and 0.3 to 0.7% in three others. Since pairs of transactions are searched
  for a deadlock that other timing would have given, all five lost none (about 200 transactions each). Those mixes then run one at a time, so
  **an application that does retry can lose throughput here.** Deadlocks among writes alone are left, since PostgreSQL has them too.

## Wrong guesses
- *That an upgrade which has not been seen for 64 runs can be forgotten.* Three of Oscar's pages begin exactly as its checkout does. 32 shoppers
  move in step, so they gave 96 such runs between two waves, and 4 checkouts failed. Sightings now add up.
- *That a context is known once it has run.* A cache that expires makes a rare one, which may have been seen only with one product. One of Vendure's
  2,000 failed, probably so. Twenty runs are now needed.
- *That one row at a time means no order to keep.* Small baskets are checked out first. The first large ones then met the serial lock while already
  holding a row, which is the likely reason why 2 of Vendure's first 32 failed.
- *That a search of a table and an update of one row exclude each other's update locks.* Every new customer then waited for every payment.
- *That a new database's queue is cheap.* It cost TPC-C about seven seconds, so kinds that have been seen to write twenty times are excused.

## What it measures
`rookery-bench shops`, at 1 ms and with 2 ms flushes. Each row's two sides ran one after the other, and not all rows on the last build.

| | shoppers | checkouts | failed | a second | PostgreSQL's | build |
| --- | --- | --- | --- | --- | --- | --- |
| Oscar | 8 | 2,000 | 0 | 4.2 | 6.3 | before the first three wrong guesses were mended |
| Oscar | 32 | 2,000 | 0 | 4.3 | 7.9 | the last |
| Vendure | 8 | 2,000 | 1 (PostgreSQL 2) | 2.9 | 3.6 | as the first row |
| Vendure | 32 | | **hung** | | 4.2 | the last |
| Oscar, split by hash | 8 | 200 | 0 | 1.3 | 6.3 | before the first and third were mended |
| Vendure, split by hash | 8 | 200 | 0 | 1.0 | 3.6 | the last |

Stock and totals were right in the second and the last two rows; the audits of the first and third were not kept. The rate is at or below the 80% that was wanted.
TPC-C with 4 warehouses and 32 clients, run side by side with the build before, made 160 tps against 168, with no retry in either. That
included the end of the new database's queue, and was before known writers were excused from it. The fleet was not measured.

**Vendure with 32 shoppers hung in both long runs,** after about 35 and 445 checkouts, and did not in one run of 1,000 on PostgreSQL. Its pool has ten
connections. The first time all ten were idle in a transaction, and nobody waited for a lock. The second time six were, and four waited behind one of those.
It has a cache that expires every 30 s, and transactions await its refresh. There turned out to be two faults:
- **The hang with all ten idle is Vendure's own.** A refresh that begins outside a transaction needs an eleventh connection. That was later reproduced on PostgreSQL,
  so one good run there had shown nothing. The shop now has a pool larger than its shoppers.
- **The waits were ours.** A refresh inside a transaction is a new context, and [queued for the serial lock](bugs/serial-queue-without-bound.md) behind transactions that were
  waiting for it: for up to 142 s, with a pool of 40. Or it [waited for an idle writer](bugs/idle-writer-hangs-a-full-pool.md).

## Left
- A failover or a move still aborts the transactions that are open.
- A transaction that has written keeps its read locks, so a second connection that writes what the first has read waits for it, and is refused after 20 s.
- A hash split sends nearly every row of a join over the network. That is presumably what binds the split shops; it was not measured.
