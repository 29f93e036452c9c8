# A moment was restored as another moment's state

**Found by.** An independent test of backups.

**How it showed.** Moments just before a rewind's takeover gave the rewound state, once that had a second backup. After a recovery from copied disks, the moments that those lacked gave the disks' state. After an upgrade from format 5, any earlier moment gave the state at the upgrade.

**Cause.** A backup served every moment since its last commit's timestamp. That is wrong if the database was another tenant or on another branch then, or if its commits have no timestamps.

**Fix.** No backup of a later tenant or branch serves a moment before the first of them, and one without a timestamp none before its own time.

**Test.** `no_later_backup_of_a_rewound_database_serves_a_moment_before_the_takeover`, `a_new_branch_on_old_disks_does_not_serve_the_moments_that_those_lack`, `a_backup_whose_commits_have_no_timestamps_serves_no_moment_before_it`.

**Cost.** None.
