# A lone statement with `SKIP LOCKED` starved beside producers

**Found by.** An independent test of the fix.

**How it showed.** A `DELETE` of all free jobs was run again for ten seconds, and got 40001. Since [the shortcuts need proof](../skip-locked-with-proof.md), so did a worker in one `DO` block beside a reader, and a function that only searched.

**Cause.** Inserts were asked to wait only once a client had been answered, so each new run had the fate of the first. And no search in a function stood alone.

**Fix.** After such a failure, inserts wait from the beginning of the next searches. A function's search stands alone if its statement has used no other table.

**Test.** `producers_wait_for_a_lone_statement_that_they_have_made_fail`.

**Cost.** Producers wait up to half a second for the next two searches. A statement that takes longer can still fail each time.
