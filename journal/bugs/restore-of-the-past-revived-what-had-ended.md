# `fleet restore` from a former branch revived what had been revoked

**Found by.** An independent test.

**How it showed.** In a running cluster it brought back a revoked token, a former list of allowed addresses and a purged database.

**Cause.** It skipped only what an earlier `fleet restore` had noted, and a purge noted a URL only if that had been inherited.

**Fix.** An archive of the fleet's own past gives no tokens or quotas, and addresses only for the databases that it brings back. No record that exists is overwritten.
The fleet's own archives are also held against its record of purged ids. In a cluster that was restored, an earlier archive of the lost one gives only what the later one still listed.

**Test.** `a_restore_from_the_fleets_own_past_revives_no_token_and_no_purged_database`.

**Cost.** A cluster that is restored from an older branch first gets no tokens from a later one.
