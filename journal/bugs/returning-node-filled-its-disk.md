# A returning node filled its disk, and stopped all writes

**Found by.** An independent test of disks.

**How it showed.** A node that had missed one row took a snapshot beside its old copy until its disk was full, and never came back. One that had missed more than it could hold filled its disk from the log, and `TRUNCATE` then freed nothing. Either way all its tenants got 53100.

**Cause.** A replica caught up until the disk was all but full, far past the room that a compaction needs and the point at which neighbours are refused. After one compaction has run out of room, RocksDB refuses any large one.

**Fix.** A large replica that no majority needs stops catching up once half of the reserve is used. A replica whose snapshot is then held up erases its outdated copy, if all other members are there, and rejoins as an empty one. A snapshot's first chunk is still taken, since it erases an abandoned one.
A first version held small replicas back too, and stopped a node whose compaction failed, so that its restart would end RocksDB's refusal. A review of the fix showed that one `DROP` on full disks then stopped all three nodes. So the refusal remains where another program has filled the disk.

**Test.** `a_replica_with_no_room_for_two_copies_gives_up_the_old_one`, `a_replica_stops_catching_up_while_its_neighbours_can_still_write`.

**Cost.** Such a snapshot begins twice, and until it ends the partition has no third copy, not even an outdated one.
