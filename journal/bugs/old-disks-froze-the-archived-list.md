# After old disks, `fleet restore` took the list of the history that was left

**Found by.** An independent test of the operator's tools.

**How it showed.** Two nodes came back on snapshots, and the database was rewound as documented. A later `fleet restore` succeeded with the state from before that rewind, and without any newer database.

**Cause.** A cell's list is named by its version, which begins with the directory's term, and the highest is read. Old disks go through lower terms again.

**Fix.** A leader whose list has changed in its term, as by that rewind, also removes higher versions. It confirms that it leads after it has listed them, so none is a successor's.
Disks that have only been switched on remove none, since the higher list may have the only logins of later databases. A leader whose own list has gone writes it again.

**Test.** `a_cluster_that_has_gone_on_from_old_disks_is_restored_as_it_was_last`.

**Cost.** None.

**What it left.** An independent test of the fix found that a change is a poor sign of the operator's choice. An election just after the rewind hides it, and an unrelated change
displaces the list that has the logins of later databases, which earlier builds read if its version was higher. That list is set aside, and their backups stay. The choice should be recorded by the rewind itself.
A later test showed that a version does not tell which history a list is of. If the lost history had no election, the old disks' first list is the higher one, and removes the other as soon as they start, as in earlier builds.
So this fix was [replaced](lists-took-absence-for-an-end.md).

The first form of the simulator's test never made a higher version, and so passed without the fix. Once it did, by resizing, it found that
[a backup of old disks passed for the latest](backup-of-old-disks-passed-for-the-latest.md).
