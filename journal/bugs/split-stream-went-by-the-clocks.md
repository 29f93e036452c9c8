# A split database's stream was ordered by its leaders' clocks

**Found by.** An independent test.

**How it showed.** A commit came before one that had been acknowledged before it began. It took a clock that was ahead, or only a schedule of backups.

**Cause.** The stream is in the order of timestamps, and nothing tied those of commits that share no partition. A snapshot sets clocks ahead, so TIME-5 was false even with equal clocks.

**Fix.** A commit that has recorded changes reads the home's clock once it has its locks, and advances it before it is applied (TIME-6). It uses the requests of a partition that was only read, so it needs no format.
Sending all between two clean cuts as one transaction was the other way. It costs a writer nothing, but consumers would no longer get each transaction by itself, and positions would depend on the cuts. It was not built, so the two were not measured against each other.

**Test.** `commits_that_share_no_partition_come_in_their_real_order_whatever_the_clocks_say`.

**Cost.** While a split database has a slot, a change of a published table that is anchored elsewhere takes two more round trips, and fails while the home has no leader. A whole database, and one without a slot, pay nothing.
