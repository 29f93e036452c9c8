# A portal that failed to open silenced the answers before it, a COMMIT's among them

**How it showed.** `COMMIT`, then the Bind of a named query with a bad argument, then two more statements, all before one Sync. The client
heard only 22P02, as if in answer to its COMMIT, and the block had committed. It came with the [fix for bound portals](portals-and-later-writes.md).

**Cause.** The first statement of a queue holds all the answers that were not yet written when it joined. The gateway opened the waiting
portals before it ran the queue, and when that failed, it dropped the queue with those answers.

**Fix.** They are put back before the error, as they are when that statement itself fails.

**Test.** The end of the story `tests/protocol/portals`.

**Cost.** None. PostgreSQL gives such an error in answer to the Bind; here it still comes with the next statement.

**Attacked.** An independent review read the other callers of `open_bound_portals`, which hold no answers back, and ran pipelines with a
COMMIT before an error, and with portals that cannot be opened, beside PostgreSQL 15. No answer was lost.
