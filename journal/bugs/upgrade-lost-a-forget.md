# After an upgrade, partitions waited for a node that had been forgotten

**How it showed.** A cluster of format 1 ran on two nodes, with the third forgotten. On this build no database served until `fleet forget` was run again.

**Cause.** A forget counts only at first hand (P9), by a record in the log that format 1 did not have.

**Fix.** The control plane has always kept whom operators told its node to forget. A disk that has never been current in this format takes the record from there.

**Test.** `a_forget_from_before_disks_had_stamps_still_counts_at_first_hand`. The upgrade itself was run by hand, on real processes.

**Cost.** None.

**Attacked.** An independent review upgraded real clusters of 371472b. With the third node forgotten, two served without a command, also after a restart, and the third came back with every row. Then one node was upgraded on a
snapshot that remembered a forget which had since been lifted, while the only other holder of a commit was down. It waited for that one, and the commit was there.
