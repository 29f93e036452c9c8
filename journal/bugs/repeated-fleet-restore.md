# A second `fleet restore` revived tokens, and an interrupted one lifted suspensions

**Found by.** An independent test of backups.

**How it showed.** Running the command again brought back revoked tokens, old quotas and purged databases. If its node crashed, suspended databases came back open.

**Cause.** The new cluster recorded nothing of what it had restored, and suspended a database only after creating it.

**Fix.** The root restores each fleet-wide record once, and a directory remembers the URLs that it has purged (`directory/recreation.rs`). A database is created with a note of its suspension, and is not served before that is in force.

**Test.** `a_restored_cluster_has_the_earlier_moments_and_a_second_restore_undoes_nothing`.

**Cost.** `fleet restore` needs format 8 in the new cluster. A database that was restored and then purged can be restored again only by its address.
