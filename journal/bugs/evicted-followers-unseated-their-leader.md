# Evicted followers unseated the leader of an open transaction

**Found by.** Review of eviction, after a run with 100,000 tenants had failed.

**How it showed.** A transaction was silent while its followers left memory. A request at one of them started an election, and the transaction got 40001.

**Cause.** An open transaction kept only its leader in memory, and a replica that is loaded again knows no leader.

**Fix.** A leader with an open transaction confirms its term every 11 s, which keeps its followers in memory. One that had left learns its leader from that round.

**Test.** `followers_that_are_short_of_memory_do_not_unseat_the_leader_of_a_silent_transaction`, `followers_that_were_evicted_learn_their_leader_from_a_round`.

**Cost.** One round of messages in 11 s for each partition with an open transaction.
