# A salvage forgets a drop, and the replica that stays keeps an old disk from being `up`

A first fix lost data, and was undone. It was mended by [other rules](../what-erases-a-replica.md).

**How it showed.** The promise check at 8dfa4ae (seed 849262) dropped a database just before two disks of three were lost. A minute later it started the third node on an old copy of its disk. That node was never `up`,
and asked for its own latest disk. Every database served, and no commit was lost. Seed 737924 ended in the same way, though its last drop came 4 s before the first node died.

**Cause.** The node had kept its replica of the dropped database, to wait for a silent node (ASIDE-5), and went by asking the directory again. Once that was salvaged, it could no longer say that the database had been dropped.
So the replica [went on alone](unlisted-replica-kept-a-node-down.md), and nobody gave it others. An only voter on an old disk waits for an operator (P13).

**What was tried.** In 4b1edb3 a node remembered the drops that had to wait, and tried them again without asking, unless its mirror listed the partition. That cured this case on real processes.
But an independent review had two forgotten nodes take a drop while they were cut off, and then meet the third, which had gone on with that database. They acted on what they remembered before their mirrors had followed the third's directory.
Five runs of twelve went wrong, and none of twelve without the change. In one, the third node erased five live databases. A remembered drop would have to lapse whenever its directory has been overtaken.

**Test.** `a_replica_that_nothing_accounts_for_is_set_aside_and_holds_up_nothing`, `a_purge_waits_for_no_silent_node_and_its_record_outlasts_a_salvage`.
