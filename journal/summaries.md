# Summaries of a busy table

**This design is not in the product.** It lets a transaction that only reads, such as `pg_dump`, get 40001, and we [promise](../docs/promises.md) that a conflict never aborts one.
The commit "Run summaries and new foreign keys beside the writers" has its code, model and stories, and the next one removes them. What follows describes that commit.

**An untried way to keep the promise.** A viewer whose view has a notice registers with the summary before its first answer. The summary's commit closes registration,
waits a bounded time for those viewers, and otherwise begins again with locks. This has been neither modelled nor built. It would help only lone statements, and dbt runs in blocks unless it is told otherwise.

**The problem.** `CREATE TABLE AS`, `INSERT ... SELECT` and `REFRESH` are writers, so they kept their locks on what they read. A nightly report
stopped a shop's orders for as long as it ran: 1.4 to 2.1 s at a million rows, against PostgreSQL's 5 to 60 ms.

To read a snapshot instead puts the summary S before each order W that commits during it. A reader R that begins after W, and sees the
target without S, then closes a cycle. It need not even read the orders, since real time puts it after W.
The rules have a model (`sql/src/summary/model.rs`): a summary, a writer and two readers, with locks or views, in every interleaving.

| rule | result |
| --- | --- |
| lock the target, and read a snapshot | fails. A reader of a view takes no lock |
| and commit a notice to the catalog, after the snapshot | fails. A view can fall in between |
| commit the notice first, and let a viewer that finds it withdraw it | fails if the summary has committed since that view |
| that viewer gets 40001 instead | holds |
| the same in a block, which goes on to write another table | fails. That table may have been read since the snapshot, by one who could not know |

**What was built.** The fourth, for a statement that is its own transaction. The notice is a row of the catalog, so every kind of view has it or not as one,
whole or split, and it outlasts a move. A failover leaves it over, and its next reader removes it.

**It begins with locks all the same,** and begins again on a snapshot only once a writer has waited for it, which it asks every 5 ms. To take the snapshot
at once looked simpler. But then a load from a quiet table into a catalogue of products would keep every reader of the products waiting, and spare nobody.
In the same way it goes back to locks if a writer waits for its target. So no writer waits longer than it did, and a statement runs three times at most.

**Options that were reasoned through, and not built.**
- *A viewer reads the target from a view taken just after the summary's commit.* That would spare it the 40001. Each partition would have to keep that view for every older reader, through handovers,
  and a reader's catalog would have to change under it.
- *The summary's commit waits for those viewers.* New ones keep coming, and a dump would hold it for hours.
- *In a block, note what others read, and fail the later statement.* dbt renames the old table last. A build would then fail whenever a dashboard had looked at that table, where today it only stalls.
- *Compute it again at that later statement.* The client has been told its count of rows by then.
- *Learn which tables a block goes on to write, and lock those first.* That is sound, and the way to go on. Its first run would still lock, and a wrong guess is a 40001.

**The archive and the change stream** are in the order of timestamps, so they have W before S. S comes after all that it has read, and nobody has read its target in between.
So each prefix is a state that a crash could have left, and the whole gives the same rows. It is just not the serial order.

**What it costs.** The target's readers wait, also for `REFRESH ... CONCURRENTLY`, and so do listings of the whole catalog while a table is being made. A reader can now get 40001, as under PostgreSQL's `SERIALIZABLE`.
Each notice is two changes of the catalog, after which statements are planned again.

**What failed first.** In a split database the orders still waited for a second. The first run was dropped while its first request to each partition was under way. It did not yet know
their nodes, so it told them nothing, and its locks stayed until they were found neglected. `Branch::end` then looked for those nodes.
That was removed too, since nothing else was found to need it: without it, a statement that timed out, was cancelled or was terminated while it waited held the next writer up for 20 ms at most (36 tries, four partitions).

## Figures
`make bench-migrations`: 1,000 orders a second, a whole database, one run each, without link-time optimisation. At 20 million rows the disk was shared and busy, the host stole 4 to 8%,
and a new table was still filled row by row. No order was aborted. A split database has not been run at that size.

| seconds; the orders' p99 in ms | a million rows | 20 million |
| --- | --- | --- |
| nothing | 8 | 30 to 53 |
| `CREATE TABLE AS` | 1.0; 32 | 45; 32 |
| `INSERT ... SELECT` | 1.1; 39 | 49; 1,229 |
| `REFRESH` | 0.7; 20 | 49; 361 |
| `VALIDATE` a check | | 41; 14 |
| `CREATE INDEX CONCURRENTLY` | 4.9; 18 | 285; 703 |

The `INSERT` adds a million rows to a table that has some, so [its commit copies them](large-transactions.md), which is the likely cause. The other two misses were not traced.
Beside `dbt build` with four threads, on 400,000 orders, the slowest order took 31 to 60 ms with `autocommit`, and 710 ms in blocks.
