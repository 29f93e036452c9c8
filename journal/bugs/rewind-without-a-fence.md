# Nodes that were cut off went on committing to a state that had been rewound

**Found by.** An independent test of backups.

**How it showed.** Two of a database's three replicas were cut off from the directory. `db rewind` succeeded, and the URL then had two databases that both acknowledged writes. One side's were lost.

**Cause.** One commit of the directory dropped the former state and let the new one serve. The former's leaders stopped only once their mirrors heard of it.

**Fix.** The former state's own partitions first record a suspension (REWIND-4). A gateway lifts a suspension that only a partition has, so it now first sees that the tenant is not being replaced (WITHDRAW-3). `db undrop` of a former state fences the later one in the same way. No new format was needed.

**Test.** `replicas_that_are_cut_off_commit_nothing_to_a_state_that_has_been_rewound`.

**Cost.** A database cannot be rewound while one of its partitions has no leader, unless all that partition's disks are forgotten or replaced.

**Attacked.** An independent test found that a purge of the later state, and then an undrop, fenced nothing. Such a purge now fences first (`a_state_that_cannot_be_fenced_is_not_purged_...`).
