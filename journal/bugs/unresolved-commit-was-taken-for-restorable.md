# `fleet restore` lacked a commit whose uploader had died

**Found by.** The simulator, in `make crash-points` (seed 70 of the run of mishaps).

**How it showed.** A node archived a commit of an idle split database, and died before that commit's cut was taken. If the cluster was lost in the next minute or more, `fleet restore` lacked the commit in silence, or refused.

**Cause.** The check of the archive gives a cut five seconds, and so called the database whole. It then took that for lasting while no log changed. Only the next thorough check looked again, and those take one database in three seconds.

**Fix.** A check that has passed over a commit is made again at the next sweep, and the database is not attested as at rest meanwhile (`Origin::is_final`).

**Test.** `a_commit_whose_uploader_has_died_is_resolved_before_the_next_thorough_check`, which lost the commit under 8 of its 12 seeds.

**Cost.** None.
