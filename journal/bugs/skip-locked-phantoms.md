# SKIP LOCKED had phantoms

**How it showed.** A worker found no job and closed the queue, while a producer saw it open and added a job. Both committed.

**Cause.** The search takes no lock, and nothing checked it later.

**Fix.** A lock on the range would make workers wait for each other. So the search is validated (`execute/search/mod.rs`): its range
is read again around later statements, and once the transaction has all its locks. A row that it should have found, and that
nobody has claimed, is a 40001. By itself that aborted half the takes of a queue with two busy producers, if batches were not full
or jobs had priorities. So an insert into a range that has just been searched now waits for the searcher, for half a second at
most (`transaction/src/contention/searched.rs`).

**Test.** `tests/sql/rookery/skip_locked.slt`.

**Cost.** A search is read again up to twice for each later statement, and once for the commit: the whole table, if it has no
index. With two producers and six workers on a busy machine, a whole tenant had no aborts, and its producers made about half as many
jobs as before where batches were not full or jobs had priorities. A worker whose transaction lasts longer than the wait can still
get 40001 in those two cases.

**Attacked.** An independent review tried the excuses that validation accepts, and two let a phantom commit. Another's lock on a *range*, even an empty one, excused every row that anybody put there later. Now only a lock on the
entry itself does, so a bulk write that was under way can cost a worker a 40001. And the transaction's own lock on one column excused another's change to the rest. It now counts only if it bears on the searched columns. Both are in the test.

What it left open is in [skip-locked-own-writes.md](skip-locked-own-writes.md).
