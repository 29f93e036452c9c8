# A cluster was restored from a place that it had left

**Found by.** A reading of the journal and the known issues.

**How it showed.** After `fleet backups --to` another place, `fleet restore` from the first gave the state as of the change, and success. So did a
restore from an earlier release's archive that had lost its last file.

**Cause.** An archive that ends looks the same whether its cluster died, went elsewhere or lost a file.

**Fix.** The cluster leaves a sign in a place that it has left, and keeps a note in the new one until that is written. A place that is taken up again
keeps the sign until all its databases are whole. An archive without marks cannot be checked at all, so its databases are restored and the command
warns, which is no fix. To fail would be to refuse every whole archive of 021c5893. A running cluster adds the marks that an earlier build, or a crash, left out.

From format 10, a cluster that was restored from a place and backs up elsewhere leaves a sign too, and the command says until when a place was in use.
[What a restore can know](../what-a-restore-can-know.md) tells a drill's sign from a real one, and has the cases that have no fix.

**Test.** `a_place_that_was_left_is_refused_until_it_has_caught_up_again`,
`an_archive_without_marks_says_that_its_end_is_unchecked_until_its_cluster_has_added_them`,
`a_place_is_refused_once_a_successor_backs_up_elsewhere_unless_that_was_a_drill`, `a_restore_says_until_when_its_place_was_in_use`.

**Cost.** One more request to the place every three seconds for each cell.
