# A change of a large table never ended once its leader had moved

**Found by.** An independent test.

**How it showed.** `CREATE INDEX` or `ALTER TABLE` got no answer, and kept its locks. It had been put down to starved machines.

**Cause.** The transaction apart, which opens the table's log, was begun at the leader where the statement had begun. That serves no more. Its refusal was taken for a change by another, from which the statement started over without a bound.

**Fix.** The step goes to the successor, and from format 15 names the transaction that waits for it. A statement starts over only with a catalog that has changed, and otherwise its client gets the error.
A carried statement also spills at its former leader. By reading, that needs only the node's own disk, and was left.

**Test.** `large_tables::a_change_goes_on_after_its_leader_has_moved`.

**Cost.** One round trip for each round, after a move. Before format 15 a deadlock through such a step is not found, and lasts until another party gives up or `lock_timeout` passes.
