# Moments between a new branch and its first backup were refused

**Found by.** The simulator. Its test had been given a wait, in the belief that they were not promised.

**How it showed.** "The archive does not reach that far", though every commit was archived.

**Cause.** Each branch has an archive of its own, and a replay read only its backup's. So such a moment was served only if no entry at all lay on one
side of it.

**Fix.** A replay goes on in the next branch's archive, if the two join and have the same commits wherever they overlap. That needs format 10.

**Test.** `each_moment_between_a_new_branch_and_its_first_backup_is_restored`, and `an_idle_moment_before_a_branch_is_no_gap` without its wait.

**Cost.** None.

That left [several branches in a row](moments-of-several-branches-were-refused.md).
