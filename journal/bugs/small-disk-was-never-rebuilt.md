# A node on a small disk was never rebuilt

**Found by.** An independent run of the earlier reproductions.

**How it showed.** After one bad bit, a node whose disk of 856 MB had been 64% full took its snapshot again every 13 s, and the database stayed on two copies.

**Cause.** A node sets as much aside for a compaction as its store holds, up to 1 GiB. So a snapshot of over about 45% of a small disk made that disk short. Since [a fix](returning-node-filled-its-disk.md) it was then held up, and started over.

**Fix.** A replica that has no other rows may take the room of that compaction, since its sorted files come in order. It is held up at the reserve (`multiraft/src/host/shortage.rs`).

**Test.** `an_empty_replica_is_rebuilt_in_the_room_that_is_set_aside_for_a_compaction`, `sorted_files_may_take_the_room_of_a_compaction_but_not_the_reserve`.

**Cost.** A snapshot that cannot fit takes more of the disk before it starts over.

**Still open.** A snapshot that only just fits leaves its disk short, so under writes the node falls behind again, as it did without the fix. An independent test of the fix found that RocksDB
still tries to compact there. That ran a disk of 300 MB to its last byte in 7 of 8 runs, and stopped the node in one. No run without the fix did so. The fix stays, since without it such a node never
has a copy, even of idle databases. See `tests/known-issues/replicas/rebuilt_small_disk_falls_behind_again.py`.
