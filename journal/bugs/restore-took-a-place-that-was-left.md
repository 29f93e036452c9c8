# A cluster was restored from a place that it had left

**Found by.** A reading of the journal and the known issues.

**How it showed.** After `fleet backups --to` another place, `fleet restore` from the first gave the state as of the change, and success. So did a
restore from an earlier release's archive that had lost its last file.

**Cause.** An archive that ends looks the same whether its cluster died, went elsewhere or lost a file.

**Fix.** The cluster leaves a sign in a place that it has left, and keeps a note in the new one until that is written. A place that is taken up again
keeps the sign until all its databases are whole. An archive without marks cannot be checked at all, so its databases are restored and the command
warns, which is no fix. To fail would be to refuse every whole archive of 021c5893. A running cluster adds the marks that an earlier build, or a crash, left out.

A place that never again takes a write, and a copy that the cluster has never used, can get no sign. Nothing in them differs from the archive of a
cluster that died then, so no fix exists.

A cluster that was restored from a place, and has only ever used another, leaves no sign there. It cannot be told from a drill, whose sign would stop the
restore of the real cluster.

**Test.** `a_place_that_was_left_is_refused_until_it_has_caught_up_again`,
`an_archive_without_marks_says_that_its_end_is_unchecked_until_its_cluster_has_added_them`.

**Cost.** One more request to the place every three seconds for each cell.
