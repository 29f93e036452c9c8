# Deletes beside an old reader filled a disk, and a refused delete kept smaller ones out

**How it showed.** On disks of 100 MB, a table with long keys was filled until 53100. With one read-only transaction open, it was deleted ten rows at a time. The leader's disk ran out in
the midst of a compaction; a write to its log at that moment would have ended the node. And after a large delete had been refused, a sixteenth of it was still refused ten seconds later, with half of the disk free.

**Cause.** Small deletes are never refused, and a snapshot keeps both the rows and their tombstones, so a compaction rewrote twice what was set aside for it. A snapshot was
released only after 32 MiB of writes, whatever the disk. The refused delete had left its staged keys in the store's memory, where they counted several times over. That left no room to compact, and nothing else flushed them.

**Fix.** Once half of the reserve is used, a view that pins a quarter of the reserve is due (VIEW-3 in `transaction/src/reading/old_views.rs`). A node that is below its reserve flushes its store when that holds as much.

**Test.** `a_reader_does_not_keep_deletes_from_freeing_a_disk_that_is_nearly_full`, `deletes_in_memory_that_leave_no_room_to_compact_are_flushed`. On real file systems the disk ran out in three runs of three before, and in none of three after.

**Cost.** On such a disk there is seldom room for the view's copy, so its reader gets 53000, whichever tenant's it is. One `DELETE` with more keys than the reserve can take is still refused, and is a known issue.

**Attacked.** An independent review read the fix. The flush's test covered only its condition, so `a_node_that_is_below_its_reserve_flushes_its_store` now watches a real store.
