# A salvage forgot a drop, and the replica that stayed kept its node from being `up`

**How it showed.** The promise check at 8dfa4ae (seed 849262) dropped a database just before two disks of three were lost. A minute later it started the third node on an old copy of its disk. That node was never `up`,
and asked for its own latest disk. Every database served, and no commit was lost.

**Cause.** The node had kept its replica of the dropped database, to wait for a silent node (ASIDE-5), and went by asking the directory again. Once that was salvaged, it could no longer say that the database had been dropped.
So the replica [went on alone](bug-unlisted-replica-kept-a-node-down.md), and nobody gave it others. An only voter on an old disk waits for an operator (P13).

**Fix.** A node remembers the drops that had to wait, and tries them again without asking (`destroy_dropped` in `control/src/upkeep.rs`). The rules for setting a replica aside are the same. It forgets one that a record lists again.

**Left open.** That is in memory, since to store it would take a new format. If the node restarts in between, or had not heard of the drop, the replica stays as before.
The two [known issues](../README.md#known-issues) of such replicas now need that, and their scripts restart the node.

**Test.** `a_dropped_replica_is_erased_after_a_salvage_and_does_not_hold_up_an_old_disk`. `a_replica_that_no_record_lists_does_not_keep_the_last_node_from_being_up` now runs as it did, and again with such a restart, so that it still reaches its bug.

**Cost.** An id in memory for each replica that waits. No format or protocol changes.
