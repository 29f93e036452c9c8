# A healthy split database was stopped as if it were on old disks

**Found by.** An independent test of backups.

**How it showed.** A node restarted soon after it had been given a replica, and the database's clients were told that it was suspended.

**Cause.** The witness compared a section's greatest timestamp with that of the part which the replica's log still had. But a decision can follow a commit with a later timestamp.

**Fix.** A log that begins inside the section may have a smaller one. Commits on old disks are later, so those still show.

**Test.** `a_log_that_begins_inside_a_section_may_lack_its_greatest_timestamp`.

**Cost.** None.
