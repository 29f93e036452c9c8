# A purge at forgotten nodes erased a database's only replicas

**Found by.** Review of what erases a replica.

**How it showed.** Three nodes were cut off and forgotten. A database that only they held was purged there. When they returned, the fleet listed it, and it had no rows.

**Cause.** Their directory erased on its own word. It could not know that the silent node had gone on as another.

**Fix.** A directory first asks each node that could have (PURGE-1 to 3). Until those have answered or are forgotten, the database is kept like a dropped one that no call finds. The purge after a day waits likewise. [The design](../what-erases-a-replica.md#a-purge-beside-a-silent-node) has the options.

**Test.** `a_purge_at_forgotten_nodes_spares_a_database_of_which_they_have_every_replica`, `a_purge_that_waits_for_a_node_is_final_and_erases_once_that_is_back_or_forgotten` and `a_purge_waits_for_no_node_that_is_known_to_have_no_replica_of_the_directory`.

**Cost.** While a node of the directory is down, purged databases of which it has no replica keep their rows and their room. If it is gone for good, that takes `fleet forget`, and `fleet status` says so. A purge makes one more round trip. Format 10 has a new row in the directory and a new request, and a dropped database of size zero is one that waits.
