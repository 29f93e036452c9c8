# A stranger's file in the archive stopped a database

**Found by.** An independent test.

**How it showed.** A file of another cluster's archive was put into this one's. A sound database was stopped at its next start, as if it were on old disks. A restore believed such files too.

**Cause.** Only lists were signed. All else was believed if its checksums were right.

**Fix.** From format 16 a cluster signs all that it reads back, and vouches once for what it had written before ([why so](../what-a-running-fleet-believes.md#the-other-files)).

**Test.** `a_strangers_logs_stop_no_database_and_are_not_restored`, `a_strangers_backup_under_this_clusters_name_is_refused`, `what_was_archived_before_the_upgrade_is_restored_and_stops_old_disks`, `a_drill_sorts_a_running_clusters_files_without_its_key_and_passes_over_a_strangers`.

**Cost.** A format. 32 bytes and an HMAC for each section of the archive, when it is written and whenever its head is read. After the upgrade, a listing and a write for each folder at the place, and a read of each manifest.
