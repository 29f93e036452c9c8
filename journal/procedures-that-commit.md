# A procedure that commits is several statements

**Problem.** Migrations fill a column in batches, with `COMMIT` in a `DO` block. A statement runs at a leader, inside one transaction, and only the gateway
can see a commit through: it has the ticket, and it begins again after a failover.

**Options.** Weighed on paper; only the last was built.
- *The leader commits, and begins again under the running interpreter.* No gateway would hold those tickets, so after a failover nobody could say how far it had come.
- *The interpreter waits at the leader* while the gateway commits. It borrows its transaction, and a move or a split would end every long backfill.
- **Chosen:** *the calls return,* each noting its variables and its place (`routine/suspension.rs`). The gateway commits as usual, and sends the notes back as the first step of a new
  transaction. So each piece is retried, moved and failed over as any statement is. `ROLLBACK` goes back to a savepoint at the start of its piece, and then does the same.

**The cost.** The rows that a `FOR` has left travel with each commit, which is quadratic in their number. They are bounded at 8 MB.
An error that would invite a retry becomes 40003 once a piece has committed.
