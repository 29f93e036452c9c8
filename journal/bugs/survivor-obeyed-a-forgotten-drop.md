# A replica that went on alone was erased on the word of the nodes that it had left

**How it showed.** On real processes, in [an attack on another change](salvage-forgot-a-drop.md). Two nodes of three were cut off and forgotten, and the third went on alone and committed. The two took a `db drop` by themselves.
When all met, the third erased its replica and set nothing aside, in 2 runs of 32. The database was still listed, and answered "has been dropped".

**Cause.** A replica did not believe a tombstone with an earlier list of members if one of its own members had ever been forgotten (ASIDE-5). But after a salvage its list has only itself.
So it believed a tombstone that came in the moment between a forgotten node's return and that node's invitation as a learner.

**Fix.** A replica whose list is from after a leap believes no tombstone from before that (`hear_of_drop` in `multiraft/src/host/aside.rs`). Nor does any believe an earlier tombstone that names a forgotten node,
and one that takes part believes none from a node that was ever forgotten (`hear_of_drop_from`). Those two were added after the attack below. If the partition really was dropped, the directory or a later tombstone says so.

**Left open.** A replica that is recalling, after a restart, still believes a forgotten member's tombstone that has its own list, and is erased ([since mended](../what-erases-a-replica.md)).
If it did not, it would wait for that member's report for ever, wherever a salvaged directory cannot confirm a real drop. To count the tombstone as an empty report might do, and has not been tried.

In the first case the two keep their tombstones, so the database gets no replica on them again ([since mended](../what-erases-a-replica.md)).
To let a later list revive a dropped replica would change a rule that every drop relies on, and was not tried.

**Test.** `a_replica_that_went_on_alone_is_not_erased_on_the_word_of_those_that_it_left`, `a_replica_is_not_erased_on_the_word_of_a_forgotten_member_that_has_been_replaced`
and `a_replica_is_not_erased_on_the_word_of_a_forgotten_member_that_has_the_same_list`. The first case erased nothing in 128 runs with the fix.

**Cost.** After a salvage or a `fleet forget`, a dropped replica may stay until its node next asks the directory. No format or protocol changes.
**`hear_of_drop_from` brought a lesser bug, which is open:** if the directory cannot confirm the drop either, a node that was paused keeps its replica until it restarts ([since mended](../what-erases-a-replica.md)).
It can also keep one for as long as any node is down. The change was kept, since the bug that it mends erased live databases.

**Attacked.** By someone who did not write it, on real processes at 1537b9de. With three nodes the fix held in five runs of five drops each, in which one of the two had been forgotten once before, and all nodes were `up` afterwards. A backup, a drop and a restore
brought all nodes `up` with both rows, as the README advises (one run). **But a partition that keeps its majority does not leap, and was still erased.** Two of the directory's three nodes were cut off and forgotten, and dropped databases.
When all met, the others erased each database that had had one replica on those two, and set nothing aside. So it was in two runs of two with five nodes, where the forgotten member had been replaced, and in two of two with four, where it had not. The build before the fix does the same with either size.
From reading only: a forgotten node whose drop had to wait can be told the later list by `judge_drop`, and its tombstone would then be believed. No run showed that. Merges were not tried.
With 8d44e8d7, which also doubts an earlier tombstone that names a forgotten node, five nodes lost nothing and were all `up` in two runs of two. **Four still lost three databases of four,** in one run: there the two lists are equal.
With `hear_of_drop_from` that case lost nothing in three runs of three. Its script now restarts the other two, and then lost databases in three of three.

A second review attacked `hear_of_drop_from` in eleven runs on three or four nodes, of which one or two had once been forgotten. Databases were dropped and merged while a node was paused, forgotten or killed, or before it returned on an old disk.
It found the two cases under the cost. Otherwise no dropped replica stayed, every node came up, and no row was missing. It did not try several cells, or load.
