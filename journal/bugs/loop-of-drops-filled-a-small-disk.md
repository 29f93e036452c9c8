# A loop of drops filled a small disk

**Found by.** An independent test of dropping.

**How it showed.** On disks of 400 MB, a loop that created a database, filled 40 MB and dropped it got 53100.

**Cause.** Dropped databases were purged only after the next creation, and their room came back some seconds after that.

**Fix.** The creation is refused, and says what to purge. That purge returns once the nodes have rewritten their files.

In one of three runs the loop still got 53100 before any creation was refused. The room was compared with what the dropped databases held, byte for byte, but new rows
are in the log too, and room is set aside to flush and compact them. So they now count four times, up to 1 GiB more.

**Test.** `the_purge_of_a_dropped_database_returns_once_a_small_disk_has_its_room_back`, `a_loop_of_drops_is_refused_its_creation_before_its_rows`.

**Cost.** Such a purge takes some seconds on a disk that is not ample. On such a disk, a customer with dropped databases is told to purge sooner.
