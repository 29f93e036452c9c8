# A returning replica was erased, and not set aside, if its partition had been merged away

**How it showed.** By reading, and then in the simulator. Two nodes hold a commit and are forgotten, and the third goes on without it. The partition is then dropped, as a merge does. One of the two
returns and erases the last copy of that commit, with no file and no alert.

**Cause.** Only a later list of members, or a leader's entries, had a replica set aside. The news of a drop had neither. It could also erase a replica whose copy was still being written.

**Fix.** That news now carries the last list that the sender knows, which shows a leap, and a tombstone passes it on (ASIDE-4). A directory knows no such list. So before it acts on a directory's word, a node
whose disk was ever barred, or whose replica is still recalling, asks its cell. If no other node knows the partition while one is silent, it waits. Nothing erases a replica that is being set aside.

**Test.** `a_replica_of_a_dropped_partition_is_set_aside_if_the_others_had_gone_on_without_it`, and the story `a_forgotten_replica_that_returns_once_its_partition_has_been_dropped_is_set_aside`.

**Cost.** A message has a new field. Such a node asks every node of its cell once for each batch of dropped partitions, which takes 2 s if one hangs. A replica of a database that was dropped is set aside
too, since a node cannot tell a drop from a merge. A leap that was taken in another cell is seen only if a peer tells of it. Not measured.

**Attacked.** An independent review merged three partitions on real processes after a salvage, and waited until the two were destroyed. Both forgotten nodes then returned, set aside all three replicas with the lost rows,
and erased them. A node that had merely been down during a merge and a drop erased its replicas and set none aside. By reading, one gap is left: if every node that held the partition last is silent, and a second forgotten node
answers with its old list, the replica is erased without a file. That has [since been fixed](drop-was-believed-of-a-forgotten-node.md).
A later review ran a drop after a salvage on real processes again, and both returners set their replicas aside.
