# Changing the schema side by side

**The problem.** Every change of the schema locked the catalog's head until its commit. That was simple:
a transaction's private catalog could not go stale. But two migrations of different tables waited for
each other, a long `CREATE INDEX` held up every temporary table, and a transaction that had used a table
and then changed anything could deadlock with one that was waiting for that table. PostgreSQL does none
of this.

**Options.**
1. Keep the lock, and call such deadlocks 40001. True to the contract, but the waits stay.
2. Lock each object as the statement looks it up, as PostgreSQL does. Every lookup in the binder
   would have to be able to wait, and each new statement would have to remember to lock.
3. Edit a copy without locks, work out from the difference what to lock, lock it, and check that none
   of it changed meanwhile. If it did, start the statement again, which keeps its locks.

The third was built. The editor already worked from the difference, so no statement changed. What it
locks is the changed entries, the names that they take, and, shared, the entries that they rest on. A
new dependent (a view on a column that is being dropped) is a change to something that was *not* read,
so it is looked for among the entries that others have committed since.

- **Ids** came from the head. They now come from a sequence, sixteen at a time, outside the transaction.
  A statement that runs out starts again with more. So oids have gaps.
- **The head** is still written, at commit, so that reading the whole catalog stays serializable. Two
  transactions that both read the catalog and change it can therefore end in 40001.
- **A wrong first idea** was to start over by a savepoint, from anywhere. That would have kept an undo
  record for each row of a rewritten table. A statement starts over only before its first write, and
  later gets 40001.

## CREATE INDEX CONCURRENTLY
It ran as one transaction that locked its table. Now it is many (`sql/src/ddl/backfill.rs`), and the
gateway drives them, since only it outlives a failover. PostgreSQL needs two scans and three waits
because its writers do not see a new index at once. Here a writer holds its table's definition, so after
one short exclusive lock all writers keep the index up, and one scan is enough.

That short lock was the difficulty. Locks are fair, so waiting for it behind one long transaction
stops every later writer. Each step therefore waits 40 ms at most, gives up, and tries again 200 ms later.

Measured once, on a table of a million rows with four clients updating it, on a machine that was heavily
shared (so the idle figures are poor too):

| the longest wait of a writer, and the statement's time | whole | in three partitions |
| --- | --- | --- |
| nothing else running | 150 ms | 28 ms |
| `ADD COLUMN ... NOT NULL DEFAULT 7` | 34 ms, 0.03 s | 47 ms, 0.01 s |
| `CREATE INDEX` | 4,805 ms, 4.8 s | 8,232 ms, 8.0 s |
| `CREATE INDEX CONCURRENTLY` | 214 ms, 43 s | 126 ms, 66 s |

No writer got an error. The concurrent build is eight or nine times slower, since it commits every 512 rows.
It is now used only for indexes that call a function: see [changing a busy table](changing-a-busy-table.md).
