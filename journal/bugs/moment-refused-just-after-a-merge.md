# A moment was refused for some seconds after a merge

**Found by.** An independent test of backups.

**How it showed.** The error said that the archive does not reach that far, and advised an earlier moment.

**Cause.** A restore waited for the uploads of the present partitions, and not of those that had just been left.

**Fix.** If it falls short just after a handover, it looks again at each round of the archiver, until 9 s after that handover.
At first it waited two rounds. That was too short if the leader of a partition that was left had crashed, since a follower waits 3.5 s for its turn (seed 72 of the moments).

**Test.** `a_moment_is_restored_just_after_a_merge`.

**Cost.** Such a restore begins some seconds later.
