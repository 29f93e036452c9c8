# Backups on demand pushed out the only one from before a mistake

**Found by.** An independent test of backups.

**How it showed.** A database had not changed for `--keep` periods. After a `DROP TABLE`, `--keep` backups removed its only earlier one, and the archive with it.

**Cause.** A backup's age was counted from when it was taken. But an unchanged database is not copied again, so one backup stands for all the time until the next.

**Fix.** A backup stays until a later, sound one is old too.

**Test.** `a_backup_that_grew_old_while_nothing_changed_outlasts_a_burst_of_later_ones`.

**Cost.** A database that changes every period keeps one backup more. In return its moments reach back `--keep` whole periods.
