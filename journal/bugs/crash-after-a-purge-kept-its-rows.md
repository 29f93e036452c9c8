# A crash just after a purge left its rows in the files

**Found by.** An independent test of disks.

**How it showed.** A node was killed within two seconds of a purge. The rows stayed in its store's files for good.

**Cause.** The deletion was lost with the memtable, so the restart compacted live rows and struck the range off. The list of ranges could be lost too, and a compaction that failed counted as done.

**Fix.** The store lists the ranges that it has shredded. At its start a node shreds each purged replica that is not on that list, or whose rows are back. So the first start after the upgrade also removes what was left earlier. A failed compaction is tried again.

**Test.** `a_purge_is_finished_after_a_crash_at_any_of_its_steps`.

**Cost.** A line on disk for each purged replica, and one rewrite of the log after the upgrade.
