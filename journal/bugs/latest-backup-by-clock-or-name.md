# A wrong clock or a renamed folder decided which backup was the latest

**How it showed.** A restore by name gave the rows of an earlier database of that name, another customer's, which was backed up while the clocks were
ahead. And an old backup that was renamed `before-migration-2027` was restored in place of the latest.

**Cause.** The series in one folder were ordered by the text before the first dash of their names.

**Fix.** A new backup is named after a later time than any of another series in its folder, so the order is that of the writing. Names are parsed
strictly and held against the manifest's id. A renamed backup is in no series; if its manifest shows that it may be the latest, the restore is refused
and says so. A backup also names its customer, and a name alone does not restore it for another.

**Test.** `no_clock_decides_which_backup_is_the_latest`, `a_name_that_somebody_chose_is_in_no_series`,
`a_backup_that_was_renamed_neither_passes_for_the_latest_nor_lets_an_older_one_pass`, `a_name_alone_does_not_give_one_customers_backup_to_another`.

**Cost.** One or two more requests for a backup; not measured. A new file `customer` in its folder. A renamed backup of another tenant
is ordered by the time in its manifest.

**Attacked.** An independent review read it, and saw the build of format 1 give one customer's backup to another by the steps of the last test. It found that
[ids could choose the wrong backup too](backup-after-a-rollback-is-removed.md). By reading, a backup that is renamed to another well-formed name of its series
[was still removed](renamed-backup-was-removed.md).
