# Modes of LOCK TABLE that conflict were both granted

**How it showed.** `ROW EXCLUSIVE` was granted beside `SHARE`, `SHARE ROW EXCLUSIVE` and `EXCLUSIVE`, and `ROW SHARE` beside `EXCLUSIVE`. Either was taken from its holder for `ACCESS EXCLUSIVE`.

**Cause.** The two weak modes locked only the existence of the table's entry, and left their transaction a reader, which gives way. The strong ones kept out actual writes, by a lock on the rows, and so not a mere `LOCK`.

**Fix.** Each mode is now a lock on columns of the entry that conflicts as in PostgreSQL's table, and from `ROW SHARE` up its holder does not give way. `ROW EXCLUSIVE` and `SHARE` conflict with each other and neither with itself.
So each holder of the first write-locks any one of 56 columns, and the second reads them all. `pg_locks` names every mode.

**Test.** `modes_of_lock_table_conflict_as_in_postgresql`, whole and split.

**Cost.** A 57th explicit holder of `ROW EXCLUSIVE` waits, and two that have waited together may get the lock one after the other. A holder of `ROW SHARE` or `ROW EXCLUSIVE` counts as a writer in a move. `ACCESS SHARE`, and any mode in a
read-only transaction, still gives way and reads on in a snapshot.

**Attacked.** An independent review read the modes against PostgreSQL's table, and tried them beside SKIP LOCKED. That took a lock on the table for a claim on every row: see [skip-locked-unclaimed-rows.md](skip-locked-unclaimed-rows.md).
