# Moments that were all there were refused

**Found by.** An independent test of backups.

**How it showed.** After a merge and ordinary pruning, `latest` was refused for a gap. After 17 rewinds, or after `fleet restore`, earlier moments were "before its oldest backup".

**Cause.** Holes counted even in a log that the backup did not need. A record kept only 16 former states, and none of a lost cluster.

**Fix.** Only the logs that lead on from the backup count. A record keeps 1,024 states, and from format 8 the series that it was restored from.

**Test.** `a_database_is_rewound_to_the_same_moment_again_and_again`, `a_restored_cluster_has_the_earlier_moments_and_a_second_restore_undoes_nothing`, and the pruning in `after_each_mishap_...`.

**Cost.** 80 bytes in a database's record for each rewind.
