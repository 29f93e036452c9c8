# `--keep` removed the backup that was being restored

**How it showed.** A table was dropped, and the one backup that had it was being restored when the next fell due. The restore failed, and the rows
were gone for good.

**Cause.** A restore left no mark in the vault, which is all that the remover reads. The directory would not have done either: the restorer may be
another cell or cluster.

**Fix.** A restore first writes a *hold*, a copy of the manifest, into the backup's folder, and then looks for the manifest. The remover takes the
manifest away and then looks for holds. So one sees the other whatever is paused (`backup/src/hold.rs`). The home records that its restore is complete
before the hold is released, so a crash at that point needs the backup no more.

**Test.** `a_restore_that_was_granted_keeps_its_backup_from_being_removed`, which orders the restore at 24 moments of the backup that pushes its own
out.

**Cost.** Four more requests for a restore, and two for each backup that is removed; not measured. `Chore` has a new variant, and a restored home a
new record. A hold that is left behind (the restoring cluster was destroyed, or a node crashed while it dropped a half-restored database) keeps one
backup too many. A cluster that may not write to the place restores without a hold.

**Attacked.** An independent review read it, restored from a place that was mounted read-only, and restored in two cells, after which no hold was left. It found
that an order which was repeated released the running restore's hold if it was refused, and left a hold for good if it found a later backup. Both are mended
(`a_restore_that_is_ordered_again_neither_drops_its_hold_nor_leaves_another`). So did [an order that ended in 503](unanswered-restore-left-its-hold.md).
