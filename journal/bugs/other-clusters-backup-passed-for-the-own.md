# Another cluster's backup passed for a database's own

**Found by.** An independent test.

**How it showed.** A lost cluster came back and took one backup. A rewind in its successor then gave the state from before the loss. And after a drill, `db restore` of a dropped database gave the drill's rows.

**Cause.** Backups under one name were ordered by time alone, whichever cluster had taken them.

**Fix.** `fleet restore` notes when it took each database over, and the lost cluster has no later moment. What an earlier branch or cluster has taken since a later one's first backup is left out too.
Another cluster's backup is not taken for the latest if the asker has one under that name, or a third that has one ran later. The refusal names both.

**Test.** `a_lost_cluster_that_comes_back_has_no_moment_of_its_successors`, `a_drills_backup_does_not_pass_for_the_latest_of_a_dropped_database`.

**Cost.** Such a restore must name its backup.
