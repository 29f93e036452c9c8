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

**What is still slow.** An index takes about five times as long as in PostgreSQL. Each entry goes through the log, and through the memtables and
compactions of three replicas, in steps that wait for each other. Ingesting a file would spare most of that ([why not yet](large-transactions.md)).

Statements that only read a busy table are in [summaries.md](summaries.md).
