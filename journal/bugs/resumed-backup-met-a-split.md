# A backup that went on after a failover, just as a split ended, restored a part of its rows

**Found by.** An independent test of backups.

**How it showed.** The backup was listed and its restore succeeded, with a third of every table.

**Cause.** The cut of its own log was taken after the handover. The restore then loaded the new layout, but only as many parts of it as the old one had.

**Fix.** A backup's own log ends at the first handover, which is an instant after both its snapshots. That is decided when it is read, so it holds for the backups of earlier builds too.

**Test.** `a_backup_that_goes_on_after_a_failover_while_a_move_ends_restores_all_its_rows`.

**Cost.** None.
