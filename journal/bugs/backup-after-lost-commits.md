# After commits were given up, a changed database passed for unchanged

**How it showed.** A partition went on from one replica that lacked a commit. After one new commit, `db backup` named the old backup, which lacked
that one.

**Cause.** The revision that says "unchanged" counted commits, and a count comes round again once some were lost.

**Fix.** The revision is a hash of the term, index and contents of the last entry that changed the tenant's rows. That also holds where no salvage is
involved, as when all disks are put back to snapshots.

**Test.** `a_commit_in_the_place_of_one_that_was_given_up_has_another_revision`.

**Cost.** One quick hash of each entry; not measured. The stored field keeps its type, and is only ever compared for equality. Replicas that applied
their last commit under different builds disagree, so that their tenant is woken for its backups until it next writes.

**Attacked.** An independent review read every use of the revision: each is for equality, and it is zero only before the first change, but for a chance of one in 2^64.
Whole and split databases that had changed since a backup by the build of format 1 got a new one after the upgrade, and then none while unchanged. The backups'
ids did come round again: see [backup-after-a-rollback-is-removed.md](backup-after-a-rollback-is-removed.md).
