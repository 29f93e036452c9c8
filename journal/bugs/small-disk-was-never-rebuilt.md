# A node on a small disk was never rebuilt

**Found by.** An independent run of the earlier reproductions.

**How it showed.** After one bad bit, a node whose disk of 856 MB had been 64% full took its snapshot again every 13 s, and the database stayed on two copies.

**Cause.** A node sets as much aside for a compaction as its store holds, up to 1 GiB. So a snapshot of over about 45% of a small disk made that disk short. Since [a fix](returning-node-filled-its-disk.md) it was then held up, and started over.

**Fix.** A replica that has no other rows may take the room of that compaction, since its sorted files need none. It is held up at the reserve (`multiraft/src/host/shortage.rs`).

**Test.** `an_empty_replica_is_rebuilt_in_the_room_that_is_set_aside_for_a_compaction`, `sorted_files_may_take_the_room_of_a_compaction_but_not_the_reserve`.

**Cost.** A snapshot that cannot fit takes more of the disk before it starts over. One that only just fits leaves its disk short, so that other large replicas there fall behind until it has room.
