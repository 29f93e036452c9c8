# A rewound database served with nothing to restore it from

**Found by.** An independent test.

**How it showed.** A cluster was lost 20 s after a rewind, while the first backup was still under way. `fleet restore` lacked every commit since the rewind. A restored database had the same gap.

**Cause.** A rewound state is a new tenant, and the archive continues only a backup.

**Fix.** Under a schedule, a tenant that has been filled is backed up before it is served (FIRST-1). [The design](../what-a-running-fleet-believes.md#a-backup-before-the-first-commit) has the alternatives.

**Test.** `a_cluster_that_is_lost_during_the_backup_after_a_rewind_has_the_commits_since`, `a_restored_database_has_a_backup_when_it_is_served_unless_the_place_fails`.

**Cost.** A restore or a rewind takes longer by one backup. A rewind is backed up twice, and its former state serves meanwhile.
