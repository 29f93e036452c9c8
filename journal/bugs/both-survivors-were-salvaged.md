# Two replicas that were left in the midst of a move could both go on alone

**How it showed.** By reading, and then in the simulator. A partition loses its majority in a swap, and the two replicas that are left have the same log. After `fleet forget`, each went on as the only member.
Their histories then met, and a node panicked on a change of members. Each could have taken commits that the other lacked.

**Cause.** The one that had led wins that tie. But it knew that it had led only while it was loaded, and it is unloaded for as long as its salvage takes. If the other asked just then, the tie went by the nodes' ids.

**Fix.** A replica's claim says that it has begun to go on, and no other does then. Nor is a replica that has led evicted while it lacks a majority, so its claim cannot weaken between its decision and its salvage.

**Test.** `of_two_replicas_with_the_same_log_only_one_goes_on_however_long_that_takes`. The eviction has no test.

**Cost.** A field in an answer. Such a replica stays in memory until it is salvaged.

**Attacked.** An independent review only read the tie between two survivors, which takes more than three nodes: a claim that is made before, during and after the other's salvage, an eviction and a restart meanwhile. It found no way for both to go on.
On three real nodes it lost two and sent four `fleet forget` at once. The third went on with every row, and the two took its history when they returned.
