# Changing a busy table

**The problem.** A change that passed over a table held its lock for the whole pass. That stopped the orders for `VALIDATE CONSTRAINT` too,
which PostgreSQL runs beside them. `CREATE INDEX CONCURRENTLY` stopped nobody, but took 30 to 40 times as long as there.

**Options.** Only the last was built (`sql/src/ddl/online`).
1. Many short transactions, as the concurrent build had. That cannot be part of a block, where migration tools put it, and a failure leaves half of it.
2. A hidden column that writers fill, and that is swapped in at the end. It changes the column's number, and so its place in `SELECT *`.
3. Writers keep a twin of the table up. They would compute the migration's expression with their own settings and rights, and get its errors.
4. Writers only note which rows they changed. The change stays one transaction: it reads without locks, replays the notes in rounds,
   and locks last. What it builds is staged, so a failover leaves nothing but the log, which the table's next user has removed.

Many changes need no pass at all. A wider integer or a renamed label is put right as an old row is read.

**What failed first,** beside 1,000 orders a second on a million rows:
- The pass kept 512 KB on its way to the log, and each order's commit queued behind that: a p99 of 333 to 490 ms. A transaction now stages in
  small steps while others commit at its partition (STAGE-6): 16 to 24 ms.
- In four partitions the replay asked for each row by itself. It took 159 s, and the last round stopped the orders for 37 s. A note now lies in its row's partition,
  and a round fetches its rows in batches: 28 s, and a p99 of 53 ms.
- `ADD COLUMN ... REFERENCES` locked the child and then the parent, and orders do the reverse: 4.5 s and four aborts. A change now takes all
  its tables' locks in one short attempt, and lets go of them all if it fails (ONLINE-5).
- Each clause of an `ALTER TABLE` was saved before the next, so only the first ran beside the writers. They are now saved together,
  unless a column is added after a clause that computes values.

**A new foreign key** is enforced by nobody during the pass, so a parent that was found can go. To lock each parent's key would have been simplest. But whoever then deletes one waits
while it holds its table, which the change needs last: a deadlock. So the parent has a log too, and the children of each key that it loses are looked for.

## Making the pass quicker
We had put the time down to the log and the memtables. But a check, which writes nothing, took 40% as long as an index, and the statement's own work was small in the profile.
It mostly waited: for each 512 rows to come from another thread or partition, one allocation each, and then for each batch of entries to be logged and applied.

- **Rows come packed,** 16,000 at a time from another thread, or from all partitions at once with only the cells that are needed (`ddl/reading.rs`). A rewrite, and a floating table, still need the merged scan.
- **A sorted run is laid out in order,** so that merging and spilling read it as it lies.
- **Parents that lie close together are found by a scan.** A locked `ADD FOREIGN KEY` of a large table does that too, so after a move 5,000 keys take 0.4 s, where other lookups of a carried statement took 47 s on the same starved machine.
- **A second batch is logged while the first is applied.**

A million rows beside 500 orders a second, quick builds on 8 cores, one run each. A check shows the reading by itself, and a foreign key that with the sort and the scan. The rest was not timed apart.

| seconds; the orders' p99 in ms | whole: before | after | split: before | after | PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| `VALIDATE` a check | 1.7; 10 | 0.65; 8 | 2.3; 37 | 0.75; 25 | 0.12 |
| `VALIDATE` a foreign key | 3.0; 9 | 1.5; 11 | 4.1; 30 | 2.1; 27 | 0.33 |
| `CREATE INDEX CONCURRENTLY` | 4.2; 15 | 2.1; 18 | 6.0; 48 | 3.4; 104 | 0.85 |

That last p99 was the price of two batches of 2,048 for each of four partitions, which shared three nodes. On cores of which the host stole a fifth, that build's orders were also seconds behind in a whole database; the former build was not run there.
So the second now goes only while the wait for the first is under 4 ms (STAGE-6), and a split index gets half as much at a time. [The figures at 20 million rows](../docs/benchmarks.md#do-migrations-stall-the-orders) are with both.

**What is still slow.** The aim of twice PostgreSQL's time is missed. Each entry goes through the memtable of three replicas, at about a microsecond, and then through their compactions.
Sorted files, as a move sends them, would spare that. But the archive and a move's replay read a commit's rows from its staged entries, and would have to read those files.
Why a split `ADD FOREIGN KEY` held orders up for half a second was not traced.

## The round trips of a change in a split database
Dropping a subtable held its writers up for 100 ms, whatever its size. At a round trip of 10 ms and three partitions, the statement took about 20 in a row and its commit 40:
each name and description that it changes was locked at one partition after another. Rivals only have to meet at the first. So a lock of the catalog now goes there and then to all others at once,
and a commit's names go together (`Spread::lock_copies`). Asking all partitions without waiting would have been one round, but two changes that each got a part would deadlock.

Statements that only read a busy table are in [summaries.md](summaries.md).
