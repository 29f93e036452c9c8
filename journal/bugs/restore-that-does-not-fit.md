# A restore that did not fit was accepted, and ended the nodes

**How it showed.** A backup of 60 MB was restored to disks with 40 MB free.

**Cause.** It was admitted like an empty database, and its loading never looked at the disks.

**Fix.** It is refused unless the nodes can spare what the backup takes compressed, and goes to nodes that can. While it loads it is held to the
disks' reserves as any growth is, and fails once it has found no room for half a minute.

**Test.** `a_restore_that_does_not_fit_is_refused_or_else_given_up`.

**Cost.** Ordering a restore asks every node of the cell for its room.

**Attacked.** An independent review read the fix and reran the script: the restore was refused, and no node ended. It tried no other case.
