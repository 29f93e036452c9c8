# A moment was refused for some seconds after a merge

**Found by.** An independent test of backups.

**How it showed.** The error said that the archive does not reach that far, and advised an earlier moment.

**Cause.** A restore waited for the uploads of the present partitions, and not of those that had just been left.

**Fix.** If it falls short just after a handover, it waits two rounds of the archiver and looks again.

**Test.** `a_moment_is_restored_just_after_a_merge`.

**Cost.** Such a restore begins 4 s later.
