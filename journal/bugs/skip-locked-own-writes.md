# A worker's own lock hid a phantom from SKIP LOCKED

**How it showed.** A worker found no job and closed the queue, while a producer saw it open and made a row match. Both committed, if the worker had written
another column of that row, or wrote it after four more searches, or had waited for the producer in order to write it or to truncate its table.

**Cause.** Validation took any row that the transaction had locked for its own work. That held only if the search had been validated between the other's change
and the lock. But only the latest four were, and before the statement had its locks.

**Fix.** An own lock excuses nothing. Once a table has been searched, a row is *pinned* before its first write: all its columns are locked, and the searches so far are
validated against it as it then was (`execute/search/own.rs`). DDL validates a table's searches once it has the table to itself. The limit of four is gone. A search is
dropped only when it can miss nothing more, or a later one repeats it.

It is serializable because at the commit, with all locks held, each row is of one of three kinds. One that was never written, or only before the first search, is read again as
the search would now see it. One that was pinned before a search has not changed since. One that was pinned later has not changed since then, and is checked as it was.

**Test.** `a_workers_own_lock_or_write_hides_no_phantom`, `a_phantom_is_found_that_comes_while_its_worker_waits_to_write_it`, and against needless aborts
`a_workers_own_writes_are_no_phantoms_even_if_they_are_undone`.

**Cost.** One more read for each row that a worker writes in a table that it has searched, which waits for writers of the row's other columns. Eight bytes for each such row. Many
*different* searches in one transaction are each validated around every statement, which is quadratic. A first search after over 4,096 rows of its table were changed under a savepoint
read-locks the table. Not measured.

**Attacked.** An independent review ran 180 stories on real processes, whole (with 62 columns) and split, with and without an index. They crossed searches (repeated, by key, in a cursor, around undone and failed writes) with later
cascades, upserts, changes of key and DDL, some under savepoints. No own write hid a phantom, but another lock did: see [answered-commit-counted-as-a-claim.md](answered-commit-counted-as-a-claim.md).
