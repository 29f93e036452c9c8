# A node that returned kept what the directory had lost, or had it erased

**How it showed.** In the simulator. A token was issued, and the directory lost that commit with the nodes that were forgotten. When one of them returned, it had the token for good, though no other node listed it.
And after a loss without a salvage, a node that had been away erased a database of which only its own mirror knew.

**Cause.** Mirrors started afresh only if one that answered had come further than the directory. Otherwise a later one simply read on from its cursor. And only a salvage made the directory doubt that a partition
without a row had been dropped.

**Fix.** After a salvage every mirror starts afresh. Without one, the directory records where lost versions would lie, and does the same once a mirror shows
a cursor there (RECOVER-5, RECOVER-7 in `control/src/directory/recovery.rs`). Each loss that a mirror proves is counted like a salvage, so that earlier partitions are erased only on a record of their removal.

What remains, by reading: without a salvage, nothing is recorded if no mirror shows the loss and a node that is not forgotten is silent just then.

**Test.** `a_forgotten_node_that_returns_honours_no_token_that_the_directory_has_lost`, `a_forgotten_node_that_returns_beside_an_old_disk_honours_no_lost_token_and_erases_nothing`
and `a_directory_that_has_lost_commits_erases_no_database_that_an_absent_node_holds`.

**Cost.** Two new rows in the directory, and one more read for each page of the feed; not measured. After a loss, a node that was away keeps its replicas of databases that were dropped before it.

**Attacked.** An independent review only read the fix, and found that the gap could be lost again. Each term adds one while a forgotten node is a voter, and only the latest 64 were kept, though the loss lies in the oldest.
Old gaps are now joined (`a_gap_is_remembered_however_many_terms_follow`). At worst, the mirrors then start afresh once without need.

A second review read the joining of gaps, and found no fault.
