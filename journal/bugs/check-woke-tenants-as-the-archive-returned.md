# The archive's check woke tenants as soon as the place for backups was back

**Found by.** The simulator: a story that passed under its own seed failed under a quarter of the others.

**How it showed.** After an outage of the place, a sleeping tenant held an election, though its followers were about to archive its log.

**Cause.** The first sweep held the archive against ends of logs from before the archivers could write.

**Fix.** A sweep that fails forgets those ends, so the archivers have a round first.

**Test.** `commits_go_on_while_the_archive_is_away_and_followers_archive_them_without_waking`.

**Cost.** The first check after an outage comes 3 s later.
