# An index disagreed with its table after an upgrade

**How it showed.** 371472b filled an index on `substring(name from '^(Mr|Mrs).*')` with `Mr` for `Mrs Smith`. The next build looked for `Mrs` there and
found no row, while a scan found one.

**Cause.** Regular expressions, `IN`, intervals and collations were given PostgreSQL's meaning, and nothing built the entries again.

**Fix.** A table's row in the catalog is now written in format 2, in the same shape. In a row of format 1, a valid index is *stale* if it has a formula that is not known
to have kept its meaning (`catalog/stale.rs`), and the row stays in format 1 while any is. So the mark outlives other changes of the table, splits and backups.
The planner leaves a stale index out. A statement that writes first builds again those of its tables, and of all that it may cascade to, as `REINDEX` would in the
same transaction. Any other attempt to compute an entry for one is 55000.

**Test.** `stale_indexes::a_stale_index_is_not_read_and_is_built_again_by_the_first_write`, on backups that 371472b took.

**Cost.** Until the first write or `REINDEX`, queries scan instead. That write takes as long as `REINDEX`, holds the same lock until it commits, and loses the work
if it rolls back. A unique index whose rows are duplicates by the new meaning stops writes to its table until it is dropped. Not measured.
An index that 371472b left invalid is not built again: it is never read, but a unique one may refuse a key for an old entry.

**Attacked.** An independent review upgraded disks of 371472b with 29 formulas over text, names, numbers and intervals. The one whose value changed was not read. It made the first write by COPY, a view,
WITH, MERGE, ON CONFLICT, six clients at once and during a split, and had it roll back, return to a savepoint and time out. Every lookup found its row, and the unique key held.
