# A split aborted transactions that only read

**How it showed.** On a tenant that was split already, `READ ONLY` transactions got 40001 during another split if round trips or flushes were slow, even if nobody wrote.

**Cause.** Across partitions, giving way takes five round trips, after the call that is under way. So readers made every fence fail, and the one that at last aborts writers aborted all that still ran after 100 ms.

**Fix.** That fence now aborts only writers then, and waits up to 3 s for readers.

**Test.** `a_reader_that_is_slow_to_give_way_outlasts_a_fence_that_aborts_writers`.

**Cost.** New transactions wait for as long as those readers take; not measured. A reader that needed more than 3 s to give way was still aborted, [until later](slow-readers-were-aborted-in-the-end.md).

**Attacked.** An independent review ran readers that pause for up to 2 s through dozens of splits and merges under writes, and ran both scripts again. No reader was aborted.
