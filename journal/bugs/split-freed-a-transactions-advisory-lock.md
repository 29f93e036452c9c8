# A split gave away the advisory lock of an open transaction

**Found by.** An independent test of drivers.

**How it showed.** A job ran under `pg_advisory_xact_lock`. After a split a second job got the lock, and the first heard of it only at its next statement.

**Cause.** The lock makes its transaction a writer. A fence aborts the writers that outlast it, and freed all their locks at once.

**Fix.** Such a writer keeps its advisory locks until it ends, which is when its client gets 40001 (FENCE-2). It is still aborted: a split that waited for every holder might never end.

**Test.** `a_writer_that_a_split_aborts_keeps_its_advisory_lock_until_it_is_told`.

**Cost.** None.
