# A purge said nothing of what it had left

**Found by.** An independent test.

**How it showed.** It exited zero at once, with rows still in files, at nodes that were away, or kept for a silent node. The database's log stayed for 90 days at those nodes and in other cells.

**Cause.** Nothing looked at the disks. The log was erased by one message, to the nodes of one cell that answered.

**Fix.** The purge waits until every node of every cell has looked, and names those that have not found their disks clean (REMNANT-1). Each node erases the logs of purged databases by itself (REMNANT-2).

**Test.** `a_purge_leaves_nothing_but_at_the_nodes_that_it_names_and_those_erase_it_when_they_are_back`.

**Cost.** A purge takes as long as rewriting the files, up to 15 s. It still exits zero if what is left goes by itself: otherwise every purge would fail while any machine is off.
