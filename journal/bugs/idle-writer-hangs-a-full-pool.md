# An idle writer hung an application whose pool was full

**How it showed.** A transaction had written, and waited for a second pooled connection. The others had written too, and then queried a table that it had added to, or updated a row that it had
only read. On PostgreSQL they end and free a connection. Here they waited for ever.

**Cause.** Only a transaction that has not written can give way, and a query overtook only in a cycle that a lock table could see. This one runs through the client's pool.

**Fix.** A query that has waited 15 s ([60 s if no writer is idle](bounded-waits-aborted-too-much.md)) in a transaction that has written jumps the queue and overtakes. So do the reads that a transaction locks again after giving way. If it then waits for the writer
that it overtook, it is the victim of that deadlock. A write cannot go round a read, so it is refused after 20 s, as `idle_transaction`, if the holder's client has been silent for 15 s and PostgreSQL has no such lock.

Strict serializability holds as for any overtaking, which never relied on the writer's waiting: the reader holds the writer's marker, and a commit or prepare that has not
outlasted it is refused (OVERTAKE-3). Clocks only choose when to overtake, and whether a split transaction spends a round on certifying. A refusal takes no lock from anybody.

**Test.** `a_transaction_that_has_written_reads_around_an_idle_writer_in_the_end`, `one_that_has_read_around_an_idle_writer_and_then_writes_that_row_is_the_one_to_fail`,
`a_write_does_not_wait_for_ever_for_an_idle_writer_that_has_only_read_the_row`.

**Cost.** Two waits that used to end well can now end in 40001: that of a write behind a transaction that comes back after a long silence, and that of a query behind a writer of over 15 s, if its transaction then writes
what that one has locked. A split transaction that has lasted 7.5 s spends one more round before it commits. There is a new error, a new cause of aborts and a new notice between nodes; none is stored. Speed was not measured.

**Attacked.** An independent review tried 16 write skews through a read that overtook by time, on real processes: whole and split, with a rollback to a savepoint, with `SKIP LOCKED`, and after giving way.
One of the two failed each time, and no read changed. It also tried 19 pairs of a holder and a waiter, whole and split, and workers that go ahead of the query. That found [three needless aborts](bounded-waits-aborted-too-much.md),
which are fixed, and one that is a known issue.
With the time before overtaking cut to 5 ms and 20 ms, 100 seeds of the simulator's `split` workload and 40 of `sql` passed.
