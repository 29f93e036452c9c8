# Two errors said that nothing was applied, when something was or might have been

**How it showed.** `CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS` lost its majority midway and got 40001. The retry that this invites succeeded, and left an
invalid index over rows with duplicates. And in the simulator, a session that was evicted for its memory while its commit's outcome was looked for in vain got 53200.

**Cause.** The index's building, which has lately learned to give up, passed on the error of its last transaction, though earlier ones had committed. An evicted session put
the eviction in place of whatever error its statement had, 40003 included.

**Fix.** Once a part of the building has committed, an error that would invite a retry becomes 40003, and says to drop the index. Other errors stay, since they leave an
invalid index in PostgreSQL too. An evicted session ends with 40003 if that was its statement's error.

**Test.** `an_index_that_is_left_half_built_is_not_reported_as_rolled_back`, `a_session_that_is_evicted_while_its_outcome_is_unknown_says_that_it_is_unknown`.

**Cost.** None.

**Attacked.** An independent review killed two of three real nodes during `CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS`. In the midst of 300,000 rows it got 40003, and the index was there and invalid. While it still waited for a writer or for `LOCK`, whole or split, it got 40001,
and there was no index. The eviction was only read.
