# A procedure's ROLLBACK was a commit

**Found by.** An independent test.

**How it showed.** `pg_xact_status` said `committed` of a transaction that a procedure had rolled back. What a call's arguments wrote or set stayed. In a split database a writing argument gave XX000.

**Cause.** ROLLBACK went back to a savepoint, made after the arguments and without waiting for their writes, and the transaction then committed.

**Fix.** The savepoint is gone. The leader rolls the whole transaction back before it answers, and the reply's fate tells the gateway (B8). That needs no new format, and no round trip.
An independent test found that a gateway of 0.3.0 then gave 40001 if the transaction had been open before that step. Until format 15 it is handed an empty transaction to commit.
In a split database the next statement could then overtake the rollback on its way to the home, and hear `in progress`, as after a client's own `ROLLBACK`. The home now asks the anchor, and waits for a rollback that is on its way.

**Test.** `tests/sql/procedures_that_commit.slt`, whole and split, and `no_move_changes_an_answer_of_a_split_tenant`, which runs it too.

**Cost.** `pg_xact_status` of a transaction that is running at another partition than the home takes one more round trip.
