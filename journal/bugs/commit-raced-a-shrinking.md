# A commit that raced a customer's shrinking got in

**How it showed.** A transaction committed after the database was counted, and before its node had heard of the smaller size. The customer then held more than its quota counted.

**Cause.** The count came before the change.

**Fix.** The database is counted again once the nodes have the new size. If it has outgrown that, or cannot be counted, it gets its former size and rate back and the call is refused.
That runs on a task of its own, so hanging up does not avoid it.

**Test.** `a_commit_and_a_shrinking_that_leaves_it_no_room_do_not_both_succeed`.

**Cost.** A second count for each shrinking by a customer; not measured. One who creates another database between the two changes ends up over its quota, where `rookery quota` shows it and it can grow no further.
The second count was lost if the node crashed just then, or the order ended in 503, [until later](second-count-was-lost.md).

**Attacked.** An independent review only read the fix, and found nothing beyond what its cost says. A later one only read [the fix for that](second-count-was-lost.md).
