# A backup that had lost its manifest was passed over

**Found by.** A reading of the journal and the known issues.

**How it showed.** With no archive to continue it, a restore of the latest backup took the one before, in silence.

**Cause.** The manifest was the only sign that a backup had been finished.

**Fix.** An empty file `finished` follows the manifest, and each pruning adds it to the backups that lack it. A folder with that and no manifest is a
damaged backup.

**Test.** `a_backup_that_has_lost_its_manifest_is_not_passed_over`.

**Cost.** A few more requests for each backup and pruning.
