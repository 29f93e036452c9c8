# Moments were refused if two branches began before the next backup

**Found by.** An independent test of backups.

**How it showed.** All nodes were moved twice while a backup was under way. Each moment from the first move until that backup was refused, though every commit was archived.

**Cause.** A replay joined only the archives of the two backups. The branch between had none, and was never read.

**Fix.** It also joins the cluster's branches in between, if each has the same commits as the next wherever they overlap, and the later backup has all of them. That needs format 11.
A cluster that was restored from a lost one does not know the order of that one's branches, and still refuses such moments.

**Test.** `each_moment_of_branches_that_ended_before_their_first_backup_is_restored`.

**Cost.** None.
