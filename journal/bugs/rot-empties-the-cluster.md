# One bad bit on each node emptied the cluster

**How it showed.** A bit was flipped on each of three nodes, in different rows of one database. After a restart all three set their disks aside, and the cluster was blank.

**Cause.** A node that found damage started over at once, without asking whether anybody could rebuild it. Rot is found after restarts, so after a power cut all find theirs together.

**Fix.** It asks first (`control/src/recovery/damage.rs`). Each of its partitions needs a majority without it, all of which have read their whole stores since the damage was found,
and one of which is sound. Two damaged nodes go one after the other. Until then the node serves on, hands its leaderships to sound peers, is not `up`, and says why. It stops compacting,
since RocksDB takes no writes after a compaction has met a bad block. A node that cannot run on its files leaves them in place, has a peer judge, and keeps trying them (`node/src/disk/damage.rs`).

Replicas are not repaired block by block. If all three of a partition are damaged, the rows in the leader's bad block give 58030, and the three nodes stay as they are until it is restored and dropped.

**Test.** `nodes_that_are_all_damaged_keep_their_files_and_serve_the_rest`, `two_damaged_nodes_are_rebuilt_one_after_the_other`, `nodes_that_cannot_open_their_files_leave_them_for_when_they_can`,
`a_node_that_cannot_open_its_files_is_rebuilt_if_its_peers_are_sound`, `a_damaged_disk_is_given_up_only_beside_a_verified_majority_with_a_sound_copy`.

**Cost.** A rebuild begins only after the node's peers have read their stores, with one thread each at full speed. A store that is not compacted gets slower and larger. Neither was measured.
A partition with fewer than three replicas keeps its damaged node from starting over by itself.

**Attacked.** An independent review read it, and took `store/CURRENT` from a node: in either cell of an upgraded fleet, after all were killed, and after a power cut. Each time
its files were set aside and no row was lost. After the power cut the others waited for `fleet forget`, as beside any lost disk.
