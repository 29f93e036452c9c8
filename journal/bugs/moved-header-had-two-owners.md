# A header that moved lost rows, and stored wrong ones

**Found by.** An independent test.

**How it showed.** In a database that was split by workload, in six ways.

- After a failover and a change of a subtable, a committed header was gone.
- After a failover and a new slot, a header was missing from the change stream.
- Rows that an `EXCEPTION` block had undone were committed.
- A primary key was stored twice, once its key map had spilled.
- A deadlock through a header was never found in a pipeline.
- A planned move aborted such transactions.

**Cause.** [A second transaction adopted the first one's rows](../headers-that-move.md), mostly without asking whether that still had its locks. A timer ended the first. The rows came from a list that a rollback did not touch.

**Fix.** It was taken out. A transaction that has written stays where it is, and the cutter counts it as crossing again. What nodes of 0.3.0 send for it is read, and refused.
A rollback now names every field of the router, and keeps its note that the statement has gathered orphans.
The shortcut has since been built again, [as one handover](../headers-that-move.md#one-handover).

**Test.** `a_header_that_an_exception_undid_is_not_committed`, `a_deadlock_through_a_header_is_found_also_in_a_pipeline`.

**Cost.** See [the decision](../headers-that-move.md#taken-out).
