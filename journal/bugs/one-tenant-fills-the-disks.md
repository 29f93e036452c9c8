# One tenant filled the disks, and the nodes ended again and again

**How it showed.** A database well within its size was filled on small disks. All three replicas grew alike, the nodes exited at their first failed
write, some could not start again, and the database could not be dropped.

**Cause.** No write was held against the room on a disk, nothing was kept in reserve, and the log alone could take 256 MiB of any disk.

**Fix.** Each node measures what it can spare after a reserve, its unflushed writes and one compaction (`storage/src/durable/reserve.rs`), and tells
the others (`cluster/src/room.rs`). A leader admits a commit, a prepare or a staged write only if it fits on every voter's disk, and refuses large
tenants before small ones, growth before rewrites, and deletes never (`transaction/src/writing/disks.rs`). A node that is short compacts after deletes. One
that is all but full takes no bulk from its leaders, since they did not count with it while it was away. A file of ballast lets a node start on a disk
that something else has filled. The log is sized by its disk.

**Test.** `any_replicas_full_disk_refuses_growth_first_and_deletes_never`, `a_replica_whose_disk_is_exhausted_catches_up_only_once_it_has_room`,
`room_is_kept_to_flush_and_to_compact_...`, `room_is_held_back_while_there_is_some_...`; on real file systems, `make siege-of-disks`.

**Cost.** Up to 2 GiB of a large disk, and over half of a very small one, cannot be filled with rows. One full follower stops the growth of all its
partitions, though a majority has room. A new kind of message, every ten seconds on an ample disk. Speed was not measured; on ample disks a small
commit reads one atomic more.

**The neighbour's errors.** On the disks of 100 MB of `make siege-of-disks` a small neighbour at first got 53100 for a fraction of a second. The store
allocated each new file's greatest size ahead, which it no longer does. And as a compaction ends, 22 MB were seen to be neither free nor in any
file for 10 ms, since blocks are freed after their name has gone. So a small partition is judged by the best report of the last second, unless the disk
is exhausted. Test: `a_dip_in_the_room_refuses_no_small_partition_unless_it_lasts`.

**Attacked.** An independent review read it, and on real file systems filled two followers and then all three nodes from outside, started them with no free
byte, and filled the disks with long keys. The nodes started, served reads and dropped the database. It found [two faults of large deletes](deletes-fill-the-disk.md).
