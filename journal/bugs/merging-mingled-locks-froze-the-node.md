# A move during two loads froze the node

**Found by.** An independent test of a record of clients' requests.

**How it showed.** Two open COPYs had 360,000 locks on random keys. A move of their leader held its node up for over a second, which lost them and a neighbour's transactions as in a failover.

**Cause.** The handover merges very many locks into ranges, under the mutex that consensus waits for. Where two owners' keys were mingled it halved them down to single keys, and made thousands of ranges of two or three.

**Fix.** One pass splits a transaction's locks at the others' keys, and only 64 or more neighbours become a range.

**Test.** `keys_that_are_mingled_with_anothers_are_not_made_into_many_ranges`.

**Cost.** Shorter runs now count in full toward the 524,288 locks that a move can carry.
