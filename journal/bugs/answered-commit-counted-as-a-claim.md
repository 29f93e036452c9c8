# A commit that had been answered still counted as a claim

**How it showed.** On a split database, a worker's `SKIP LOCKED` found no job, a producer then made one match, and the worker committed. That was not serializable. It happened if the row had been written
by a commit that was answered just before the search. And `NOWAIT` gave 55P03 for its own session's last commit, if the disks stalled for over half a second.

**Cause.** A commit across partitions is answered once it is prepared, and keeps its locks until its decision is durable. A search took those locks for claims, which excuse a row for the rest of the transaction.
A lock that does not wait allowed such a holder only half a second.

**Fix.** The locks of a prepared transaction excuse nothing, since the search waits for its rows anyway. A lock that does not wait outwaits a prepared holder, until that one has been prepared for 10 s and so counts as stuck.
A row whose holder has gone between two looks is tried once more, and not skipped.

**Test.** `the_lock_of_a_commit_that_has_been_answered_excuses_no_phantom`, `nowait_does_not_fail_for_a_commit_that_has_been_answered`.

**Cost.** `NOWAIT` and `pg_try_advisory_lock` can wait for up to 10 s behind a commit whose other partition is down. They are still refused behind a commit that is stuck for longer, or that a new leader has found
prepared and does not settle within a second. Skipping a row that is held only for reading takes one more request. Not measured.

**Attacked.** An independent review tried three real nodes with syncs of 40 ms, and a database in three partitions. Straight after a commit across them, another node's client asked for the same rows with `NOWAIT` or `SKIP LOCKED`, in all four strengths between them (36 times),
or tried `pg_try_advisory_xact_lock` or `LOCK ... NOWAIT` (9 times each). None was refused or missed a row. Four workers took 60 jobs once each. The phantom, and a stall of over half a second, were only read.
