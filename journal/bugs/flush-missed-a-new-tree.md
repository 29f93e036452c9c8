# A flush missed a tree that was made while it waited

**Found by.** An independent test.

**How it showed.** After one `kill -9` of one node, a replica lacked commits that it had applied, and served without them once it led.

**Cause.** A flush that is asked for lists the trees, and then waits for as long as it would stall the writers. A comment said that no list means all trees, even one that is added meanwhile. RocksDB's source says otherwise.
The flush then had a new tree's route and the deletion of the old rows, and not the tree's memtable. Every compaction that is asked for begins with the same flush.
An owner that got its tree at once, in a split or a merge, had all its rows in that memtable, and lost them all.

**Fix.** A new tree is given out only once every flush has ended that began without it (`listings.rs`). Later flushes are not held up. A compaction counts only until it is past its flush, which RocksDB shows by asking for a partitioner.
Letting flushes stall the writers would have made the gap short, and left it. Cancelling the compactions would have thrown their work away.

**Test.** `a_flush_that_has_waited_misses_no_tree_that_was_added_meanwhile`, and `a_new_tree_does_not_wait_for_a_compaction_that_is_past_its_flush`.

**Cost.** A separation, or the opening of copied files, waits for the flushes that are under way.
