# A replica that no record listed kept its node from being `up` for good

**How it showed.** The promise check at 3239a77c (seed 643260) emptied two disks of three and forgot both nodes, a second after a database had been dropped. Every database served again, but the third node
went on waiting for "word from" the two lost disks, also after a restart, and told the operator to forget them. No commit was lost.

**Cause.** The node still had its replica of the dropped database, since that waits while a node is silent (ASIDE-5). The salvaged directory could no longer say that it had been dropped (P3), so it was kept.
And only partitions that a record lists were salvaged, so it waited for its majority. The same holds for a creation that failed just before, and for a partition whose record the directory lost.

**Fix.** Such a replica is now salvaged too, under the same rules, once the directory has been asked about it and every other cell disowns it (`salvage_unlisted`). Nothing is erased.
A node no longer waits for a partition that no record lists to be given three replicas, since nobody would.

**Left open.** The replica stays, and a drain of its node does not end ([since mended](../what-erases-a-replica.md)). To erase it, the directory would need a record of every drop, for ever.
In a fleet of several cells the node still waits if another cell cannot disown the partition, because that cell's directory has lost commits ([since mended](../what-erases-a-replica.md)). The database might then live there, so to go on would not be safe.
And the replica is its partition's only voter, so its node waits for `fleet forget` if it ever returns on an old disk ([since mended](../what-erases-a-replica.md)).

**Test.** `a_replica_that_no_record_lists_does_not_keep_the_last_node_from_being_up`.

**Cost.** None, but for a salvage that may be logged of a partition that no database has.

**Attacked.** An independent review reran the first case three times on real processes, and the node was `up` in a second. It had a node miss its database's whole move to another cell, and then emptied and forgot the rest of its own cell:
whole, split, and with a majority of the other cell paused. Only the directory went on alone, and every node read every row. By reading, a mirror that is behind and a directory that recovers do not get past the rules for a listed partition.
The node also came up after the drop of a database that had moved in, or out and back, whose replica was erased. It reproduced the wait for another cell, above. In both open cases, emptying the node's disk ended it, and another database kept its rows.
