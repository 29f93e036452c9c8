# A replica that no record listed kept its node from being `up` for good

**How it showed.** The promise check at 3239a77c (seed 643260) emptied two disks of three and forgot both nodes, a second after a database had been dropped. Every database served again, but the third node
went on waiting for "word from" the two lost disks, also after a restart, and told the operator to forget them. No commit was lost.

**Cause.** The node still had its replica of the dropped database, since that waits while a node is silent (ASIDE-5). The salvaged directory could no longer say that it had been dropped (P3), so it was kept.
And only partitions that a record lists were salvaged, so it waited for its majority. The same holds for a creation that failed just before, and for a partition whose record the directory lost.

**Fix.** Such a replica is now salvaged too, under the same rules, once the directory has been asked about it and every other cell disowns it (`salvage_unlisted`). Nothing is erased.
A node no longer waits for a partition that no record lists to be given three replicas, since nobody would.

**Left open.** The replica stays, and a drain of its node does not end ([test](../tests/known-issues/replicas/dropped_replica_outlasts_a_salvage.py)). To erase it, the directory would need a record of every drop, for ever.
In a fleet of several cells the node still waits if another cell cannot disown the partition, because the database has been there or that cell's directory has lost commits. That was found by reading.

**Test.** `a_replica_that_no_record_lists_does_not_keep_the_last_node_from_being_up`.

**Cost.** None, but for a salvage that may be logged of a partition that no database has.
