# A moment of a split database held a later commit without an earlier one

**Found by.** An independent test of the core.

**How it showed.** One session inserted 1, 2, 3 and so on. A restore to just after a planned move had row 798, and lacked 791 to 795. With one clock a
second ahead, every moment had such holes.

**Cause.** Timestamps ordered only commits that share a partition. And a new leader began 100 ms ahead of its log.

**Fix.** A leader that is handed over to begins at its predecessor's clock, and one after a failover waits for the time of day to catch up. A session
takes the clock of each step to the next.

That left commits of different sessions at different partitions while the clocks differ. Nothing passes between those, so no timestamp can order
them. The timestamp of a snapshot does (SNAPSHOT-2). Three ways were weighed, and the last was built, in format 10:

- Stamp commits with the cell's time. That changes the commit path, and is wrong from a clock's jump until the next comparison.
- Take a snapshot twice a second in every busy split database, and restore only those. Every healthy cluster would pay, and lose its exact moments.
- **Compare the leaders' clocks that often, and take such a *clean cut* only if they differ.** A difference that one round trip cannot show is about
  as small as a commit takes anyway. A moment is restored as the clean cut just before it, by the cell's time, so it is still right to a second.

That left [faults during which no clean cut is taken or kept](moment-was-reordered-in-a-fault.md).

**Test.** `a_moment_has_no_commit_without_those_that_were_acknowledged_before_it_began`.

**Cost.** A split database's failover takes up to 100 ms more, if its last commit was that recent. Its steps carry 16 more bytes, in format 9.
While it commits, each partition has up to eight more calls a second. While its clocks differ, up to four snapshots a second are taken, and its moments are right to half a second.
