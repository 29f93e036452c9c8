# A split that was called off could lose its partitions before its home had decided

**How it showed.** By reading. [That `--wait` reported it as done](cancelled-split-reported-as-done.md) was another bug.

**Cause.** The home abandons a move in a commit across partitions, and answered once all had prepared. The directory then retired the new partitions, and destroyed them two minutes later. Had the home been down meanwhile, it would have found
them gone and rolled the commit back. It would then have kept its shadows and noted every write for good, and every later move would have failed to reach those partitions.

**Fix.** The home answers only once it has applied its decision (MOVE-9).

**Test.** `the_home_has_abandoned_a_move_by_the_time_that_it_says_so`.

**Cost.** A cancellation takes one more commit's time.

**Attacked.** An independent review read the fix, and on real processes cancelled a throttled split and then split again. It found no fault.
