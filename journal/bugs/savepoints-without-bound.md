# Savepoints took memory and time that nothing could stop

**How it showed.** 60,000 savepoints above 5,000 deferred checks took a node of 1 GiB past 2.5 GiB. Releasing 2,000 savepoints below 30,000
new rows took many seconds, whatever `statement_timeout` said.

**Cause.** A leader makes and releases savepoints at the start of the next step, where it must not be interrupted, since a backlog is sent
only once. Each savepoint copied the queue of pending checks, and a release moved every write once for each layer. Staging, and a split
transaction's list of marks, were quadratic in the number of savepoints too.

**Fix.** The savepoints of one step share one copy of the checks, so a step adds at most one, and its budget is checked straight afterwards.
Layers are folded from the bottom up, and the smaller map is moved into the larger. The other two are linear.

**Test.** `savepoints_do_not_each_copy_the_checks_that_are_pending`, `releasing_savepoints_leaves_the_bulk_of_the_writes_where_they_are`,
`folding_layers_gives_what_writing_to_one_would_whichever_is_larger`.

**Cost.** None known; not measured.

**Attacked.** An independent review alternated SAVEPOINT and INSERT under deferred checks on a node of 512 MiB, which got 53200 at about
6,000. It then went on making savepoints after that error, each of which still adds a copy: the transaction was rolled back some 400 later.
The node peaked at 461 MiB, and no request took over 0.3 s.

Since then, savepoints that follow a `ROLLBACK TO`, as any must after an error, share the copy of the one returned to
(`a_savepoint_that_follows_a_rollback_does_not_copy_the_checks_that_are_pending`).
