# A query could fail after its COMMIT, and leave a block without its transaction

**How it showed.** `BEGIN; SAVEPOINT a; SELECT 1`, then a large `SELECT ...; COMMIT` that was cancelled as its answer came back, then
`ROLLBACK TO a; SELECT 1` ended two nodes of three.

**Cause.** A transaction that had only read committed along with a reply of any size. The gateway then failed to make room for the rows,
against PIPE-3, and kept the block and its savepoints. The next step asked a new transaction to return to a savepoint, and the leader
indexed an empty list.

**Fix.** A COMMIT goes along only with a reply that is too small to be refused, whether or not the transaction wrote. The leader checks a
backlog against the savepoints that it has, and ends the transaction if they disagree.

**Test.** `a_query_that_fails_before_its_commit_can_go_on_from_a_savepoint`.

**Cost.** A block that only read, and whose COMMIT comes in one pipeline with over 4 kB of rows, takes one more round trip, as one that
wrote always did.

**Attacked.** An independent review read it, and mixed replies of up to 800 kB with COMMIT, savepoints, cancels and timeouts at random on
real nodes. No backlog disagreed with its leader, and no node ended.
