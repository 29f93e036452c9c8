# A moment of a split database held a later commit without an earlier one

**Found by.** An independent test of the core.

**How it showed.** One session inserted 1, 2, 3 and so on. A restore to just after a planned move had row 798, and lacked 791 to 795. With one clock a
second ahead, every moment had such holes.

**Cause.** Timestamps ordered only commits that share a partition. And a new leader began 100 ms ahead of its log.

**Fix.** A leader that is handed over to begins at its predecessor's clock, and one after a failover waits for the time of day to catch up. A session
takes the clock of each step to the next.

That leaves commits of different sessions at different partitions while the clocks differ. Nothing passes between those, so no timestamp can order
them. A restore would have to use only timestamps at which a snapshot's rounds were run (SNAPSHOT-2), about twice a second in every busy split
database. That is not built.

**Test.** `a_moment_has_no_commit_without_those_that_were_acknowledged_before_it_began`.

**Cost.** A split database's failover takes up to 100 ms more, if its last commit was that recent. Its steps carry 16 more bytes, in format 9.
