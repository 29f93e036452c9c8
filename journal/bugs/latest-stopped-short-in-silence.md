# A restore of the latest moment gave an older state, and reported success

**Found by.** An independent test of backups.

**How it showed.** `fleet restore` and `--at latest` lacked commits after a split and a move, a merge in an outage of the bucket, a partition's outage, one bad bit in `incoming`, or the end of the schedule. A cell whose file was missing was left out.

**Cause.** `latest` was the last cut that happened to be reachable. Later commits, later backups and files that could not be read were taken for none.

**Fix.** `latest` is refused if the archive shows more than it can give (`archive/reach.rs`). A mark follows each partition's last commits by 10 s, in another file. So a lost file shows, and commits that have long had no cut can be told from those of a cluster's last seconds. A later backup is used, and a damaged one is refused. The list of databases is kept current after the schedule ends, and each cell leaves a sign beside its own. `fleet restore --partial` gives what the command used to give unasked.

**Test.** `with_any_one_file_damaged_or_missing_a_restore_is_exact_or_refused`, and its neighbours in the simulator's `backups/reach.rs`.

**Cost.** Up to one more small file for each partition at each sorting. An earlier build's archive has no marks, so the loss of its very last file, or of a cut for its last 9 s of commits, still does not show.
