# A gap in the archive stayed for a day, with no alert

**Found by.** An independent test of backups.

**How it showed.** After a pause of the schedule, a move or a merge in an outage, a failed mending backup, a large transaction at the start, or the death of a node that had just uploaded, no later commit could be restored until the next backup was due. A commit across partitions whose nodes crashed was not archived until somebody used the database.

**Cause.** What was owed to the archive was only in one node's memory, and nobody compared the archive with the logs. A new leader settled the commits that it had inherited only when it was asked something.

**Fix.** The directory keeps asking the restore's own planner how far each tenant reaches, against where the nodes' logs end (`directory/archive_checks.rs`). A shortfall wakes the tenant, then shows as failing and has it backed up. The archiver has a leader settle what it has inherited. The nodes' own notice of a gap stays, since it is quicker in a large cell.

**Test.** `after_each_mishap_the_archive_is_mended_though_nobody_uses_the_database`, and `crash_points_by_chance_and_any_run_of_mishaps_leave_every_commit_in_the_archive`.

**Cost.** The directory's leader reads the head of each file in `incoming`, and makes up to about 60 more requests a second. It asks each node one question every 3 s, which needs format 8. Before that it finds only the shortfalls that the archive itself shows.

**Attacked.** An independent test found that this fix took a backup every 15 s while a large transaction spanned a gap, and that a lost list of databases was never written again. A second backup now waits for that transaction, and the list is looked for every 10 s (`a_lost_archive_is_written_again_...`).
