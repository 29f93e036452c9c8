# A backup of old disks passed for the latest

**Found by.** The simulator, and then on three real nodes.

**How it showed.** Two nodes came back on snapshots while a backup was due. `db rewind --to latest`, `db restore --at latest` and `fleet restore` then succeeded, and lacked a commit that was archived and backed up.

**Cause.** The archive refused to continue the backup, and that refusal was read as "the log is not archived". So the old disks were backed up, and a backup that no archive continues wins by its time.

**Fix.** The refusal fails the backup and stops the database. The archive is asked even while the schedule is paused. `db rewind --to present` needs such a backup, and writes it to a folder of its own.
A mark inside the backup was the first idea. But every reader of a series would have had to heed it, those of earlier releases too, and a lost mark would have brought the bug back.

An earlier release's backup of old disks has no mark, and its revisions are hashes, so it cannot be compared with the archive. It looks like one from after the end of a schedule.
It is suspected if the database is stopped, or if the archive was attested later, since a schedule would by then have continued any other. The first is passed over, and the second refused.

The first form of the fix left such a backup waiting for good in a pause of the schedule. If the old disks' leader had the archive's last term, its log's end was looked for among the logs that are held for the archive, and none are then.

**Tests.** `no_backup_of_old_disks_passes_for_the_latest`, `a_backup_that_an_earlier_release_took_of_old_disks_is_not_restored_as_the_latest`.

**Cost.** A backup without a schedule asks each partition's leader one more question. Nothing removes the backup that `--to present` takes.
