# A bad bit was found only by the restore that it stopped

**Found by.** An independent test of backups.

**How it showed.** With one bad bit in a backup's rows or a log's body, nothing showed while the cluster ran, and even `fleet restore --partial` could
not bring the database back. A backup that waited for a full bucket showed only after 15 minutes.

**Cause.** Checks and plans read only manifests, sizes and heads. A waiting backup was known only to its own node.

**Fix.** The directory's leader reads the files through now and then, notes a damaged backup in its folder, and backs the database up anew. A partial
restore reads all that it would use before it chooses, and any restore takes a sound copy of a damaged section. Nodes tell of their waiting backups.

**Test.** `a_bad_bit_is_found_and_mended_before_anybody_restores`, `a_partial_restore_gets_past_a_bad_bit_in_rows_and_stops_before_one_in_the_log`,
`a_backup_that_waits_for_a_full_place_shows_as_failing_meanwhile`.

**Cost.** Each cell reads two backups of each database, and the archive since the latest, up to once a day, or 2.8 GB a day if that is more. A partial
restore reads its files twice.
