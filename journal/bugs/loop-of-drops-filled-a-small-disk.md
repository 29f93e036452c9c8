# A loop of drops filled a small disk

**Found by.** An independent test of dropping.

**How it showed.** On disks of 400 MB, a loop that created a database, filled 40 MB and dropped it got 53100.

**Cause.** Dropped databases were purged only after the next creation, and their room came back some seconds after that.

**Fix.** The creation is refused, and says what to purge. That purge returns once the nodes have rewritten their files.

That is not all of it. In one of three runs the loop still got 53100 before any creation was refused, so it stays a known issue. A loop that purges
each time ran 20 rounds.

**Test.** `the_purge_of_a_dropped_database_returns_once_a_small_disk_has_its_room_back`.

**Cost.** Such a purge takes some seconds on a disk that is not ample.
