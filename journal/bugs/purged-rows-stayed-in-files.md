# Purged rows stayed in the files of nodes that held no replica

**Found by.** Review of what a purge erases.

**How it showed.** A node was drained, and a database that it had held was purged. The rows could still be read in its files. So could those of a set-aside file that was damaged.

**Cause.** Only a replica that a purge ended was shredded. And a set-aside file was matched to its database by its contents alone.

**Fix.** A node shreds what a departed replica left once its cell no longer lists the partition (END-7). That deletes nothing, so it needs no record. A file that cannot be read is matched by the partition in its name.

The `set-aside-N` directory of a damaged node [came later](purged-rows-stayed-in-a-damaged-nodes-files.md).

**Test.** `a_purge_reaches_the_files_of_a_node_that_its_replica_had_left`.

**Cost.** A compaction at each former holder after a purge, a merge or a change of cells.
