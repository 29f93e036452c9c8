# A deadlock through a change of a large table lasted for ever

**How it showed.** `CREATE INDEX` waited for a writer of its table. That one waited for a row of a third transaction, which then wanted to alter the table. Both waited until their `statement_timeout`.

**Cause.** A change holds its table's claim, and has a transaction apart open the log. That one's waits were in the graph, but nothing said that the change waits for it.
Two earlier fixes had let whoever had used the table go without the claim, which ended only the cycles of two.

**Fix.** The edge is added as that of a session's advisory lock is (ONLINE-7). The transaction apart is the youngest, so it is the one that is aborted. After a few such deadlocks
the change fails with that error and lets go of its claims, and a lone statement begins again. Our own 40001 for a concurrent change would not have done: the editor starts over from that, and keeps its locks.

Not taken: never to wait for a claim once a transaction holds any lock. Each such change would then end a pass of minutes, and a cycle through an advisory lock would remain.

**Test.** `altering::a_deadlock_is_found_that_runs_through_a_change_and_two_others`. By hand, the cycle now ended after 0.4 s.
