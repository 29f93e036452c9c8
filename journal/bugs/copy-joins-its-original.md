# A copy of a cluster dialled the original

**How it showed.** Three data directories were copied, and started at other addresses with a `--join` that named only each other. The original then held the
test bed's rows, and lacked some that it had acknowledged.

**Cause.** A node dialled every address on its disk, wherever it ran.

**Fix.** A node that has a new address, or whose files are copies, dials only its seeds and their peers, until one of the nodes that it knew turns out to be among
them ([cluster-identity.md](../cluster-identity.md#copies)). Such a node uses its seeds in a later cell too.

**Test.** `a_copy_of_a_cluster_at_other_addresses_stays_apart_from_it`, `a_node_that_has_moved_dials_no_former_address_until_it_meets_one`.

**Cost.** A node that has moved, and whose seeds are all gone, waits until `--join` is put right. Format 2: the file `peers` also has the node's own address, and those that it shuns.

**Attacked.** An independent review started a copy of two cells beside its running original, on one machine. No link was made, each kept its own writes, and the original
restarted without a command. But the copy [removed the original's backups](copy-removes-its-originals-backups.md).
