# A forced backup was taken twice

**Found by.** The simulator, at seed 141 of the crash points of backups.

**How it showed.** One order left two backups of the same rows, ten seconds and one term apart.

**Cause.** An order is tried until it is recorded as done, and each try of a forced one took a new backup.

**Fix.** The backup's folder names its order, and a later try of that order takes it like any unchanged one. That needs format 9.

**Test.** `a_forced_backup_is_not_taken_again_because_its_answer_was_lost`.

**Cost.** Five more requests for a forced backup.
