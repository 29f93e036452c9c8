# The archive's check woke tenants as soon as the place for backups was back

**Found by.** The simulator: a story that passed under its own seed failed under a quarter of the others.

**How it showed.** After an outage of the place, a sleeping tenant held an election, though its followers were about to archive its log.

**Cause.** The first sweep held the archive against ends of logs from before the archivers could write.

**Fix.** A sweep that fails forgets those ends, so the archivers have a round first. That left one seed in fifteen: until a tenant had once been found whole,
a sweep with nothing to check asked nothing of the place, and so noted the ends again in mid-outage. Now they are noted only once the place has answered.

**Test.** `commits_go_on_while_the_archive_is_away_and_followers_archive_them_without_waking`,
`no_tenant_is_woken_however_the_end_of_an_outage_falls_between_checks`.

**Cost.** The first check after an outage comes 3 s later.
