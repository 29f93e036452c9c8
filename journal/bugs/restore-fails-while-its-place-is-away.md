# A restore failed for good when its directory lost its mount for a moment

**How it showed.** The place was an empty directory for five seconds in mid-restore, and the restore was given up.

**Cause.** Any missing file was taken for damage.

**Fix.** Only a listing that shows something is believed about what it lacks. If nothing at all is where the backup was, not even the root's marker,
the restore waits. So that it does not wait for ever for a folder that only some nodes have, one that lies under no marker is refused at once unless
every node sees it.

**Test.** `a_restore_waits_for_a_place_that_is_away_and_fails_for_a_backup_that_is_gone`.

**Cost.** A restore from a place that was removed whole waits until its database is dropped.

**Attacked.** An independent review only read it, and found nothing.
