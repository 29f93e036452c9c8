# A block that was bad on every replica was reported as a failover

**Found by.** An independent test of disks.

**How it showed.** The statement got 40001 after 10 s, every time, so applications retried it for ever.

**Cause.** A read that meets damage counts as a lost leader, since the node is about to hand over. That also held where nobody could take over.

**Fix.** A leader that still meets damage 5 s after it first did answers 58030.

**Test.** `nodes_that_are_all_damaged_keep_their_files_and_serve_the_rest`.

**Cost.** If a handover takes longer than that, statements that need the block get 58030 until it is done.
