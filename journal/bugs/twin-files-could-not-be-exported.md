# A replica that had replayed a split could never be copied, nor catch up

**Found by.** An independent test.

**How it showed.** After a crash around the end of a large split, every export of that replica failed with "File exists".

**Cause.** An ingested file is durable ahead of its entry, so the replay ingested it again. Both had one id.

**Fix.** An export leaves the earlier twin out. Such a file has only puts, so the later one hides all of it. That mends the disks that have twins, and takers of the earlier build understand it. A taker that cannot export its own files begins with none.
Skipping the second ingestion was weighed and not done: the replay may have deleted the file's range again, and an export can be ahead of its state too.

**Test.** `a_tree_that_has_ingested_a_file_twice_is_exported`.

**Cost.** None. Twins take room until a compaction meets them.
