# A procedure's ROLLBACK was a commit

**Found by.** An independent test.

**How it showed.** `pg_xact_status` said `committed` of a transaction that a procedure had rolled back. What a call's arguments wrote or set stayed. In a split database a writing argument gave XX000.

**Cause.** ROLLBACK went back to a savepoint, made after the arguments and without waiting for their writes, and the transaction then committed.

**Fix.** The savepoint is gone. The leader rolls the whole transaction back before it answers, and the reply's fate tells the gateway (B8). That needs no new format, and no round trip.

**Test.** `tests/sql/procedures_that_commit.slt`, whole and split.

**Cost.** None.
