# A drill after the upgrade destroyed its original's moments

**Found by.** An independent test of the signatures. No release had it.

**How it showed.** `fleet restore` ran in a new cluster just after the original's `fleet upgrade`. The original then refused its moments from before the upgrade, for a gap.

**Cause.** The new cluster sorted the unsigned files in `incoming`. The original believed those only by its voucher, which names none of the sorted ones.

**Fix.** Another cluster leaves the files that any voucher in `incoming` names, and looks again before it removes any. At first it left only unsigned ones. A second tester showed that after a second upgrade, from old disks, those of the first key rest on a voucher too. That folder is vouched for first.

**Test.** `a_drill_leaves_the_files_that_a_running_cluster_has_vouched_for_where_they_lie`.

**Cost.** Each restore from such an archive reads the heads of those files.
