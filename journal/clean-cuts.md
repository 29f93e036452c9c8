# Restoring a split database only to a clean cut

**Problem.** A restore cuts all of a tenant's logs at one [timestamp](commit-timestamps.md). Timestamps order commits that share a partition or a session. All others are ordered by their leaders' clocks,
so with clocks that differ a moment held a later commit and lacked an earlier one. Three fixes in a row narrowed that, and each left a hole that an independent test found.

| tried | what it left |
| --- | --- |
| [compare the clocks four times a second, and take a clean cut only if they differ](bugs/moment-lacked-an-earlier-commit.md) | no cut while a partition is down, or after a restart |
| [log the cuts, and log a *doubt* where the clocks differ and no cut can be had](bugs/moment-was-reordered-in-a-fault.md) | a crash before the first comparison, a pause of the schedule, older formats, a clock that jumps while its leader is cut off |
| round a moment in doubt | with clocks 100 ms apart a failover's moments were refused by chance, and `make crash-points` failed |

They share one flaw. A moment with no record counted as one at which the clocks had agreed, and any fault can lose a record.

**Decision.** A split tenant takes a clean cut twice a second while it commits, and is restored to nothing else (`backup/src/archive/clean_cuts.rs`). A missing record now costs a refusal, and never a wrong order.
A clean cut is the timestamp of a snapshot that nobody reads. A handover is one too, since nothing runs under its fence. A whole tenant is still cut anywhere.
The records are those of format 11, so the cuts that an earlier release did take still serve.

## Choosing a cut
`timing.rs` looks at the cut before the moment and the one after it, and takes the first of these that holds:

1. The later one, if every commit in it shows that it was made by the moment. An idle moment just after a burst is then exact.
2. The earlier one, if it is within 0.65 s, or no commit beyond it shows that it is older than that.
3. The later one, if it is within 0.65 s, or every commit in it shows that it was made by then.

Otherwise it refuses, and names both. A commit *shows* its age by when it was archived, or by its timestamp plus how far the slowest leader's clock was behind at those two cuts.
Without that allowance, a slow clock dates the first commit after a rest to the start of the rest, and a moment before a `DROP TABLE` would have the drop.

Nothing shows the age of a commit whose clock is ahead, until it is archived. So with such a clock and an outage at once, a moment in the outage's first seconds gets the cut before it, in place of a refusal.
That state is in order, and a few seconds early. Recording in each cut since when the tenant had been at rest was weighed. It needs a new format, and a leader that a commit has just woken or that has just failed over cannot say.

A backup is followed by a cut of its own, since no earlier cut can be restored from it. Resolved timestamps are clean cuts whenever one can be had, so `latest` is in order too. It does not depend on that.

## The moments that cannot be had
Let partitions A and B have leaders on two nodes, and let no message pass between them for a while. One client commits *a* at A, and another *b* at B. In one run *a* is acknowledged before *b* begins, and B's clock is behind.
In another *b* is acknowledged before *a* begins, and A's clock is behind. The clocks can be chosen so that each node reads the same times and gets the same messages in both runs. So both leave the same bytes on every disk.
A restore that gives *a* without *b*, or *b* without *a*, is wrong in one of them. It can only give both or neither.

That holds for every pair of commits in that while, so the only states that are right in all runs are the one before it and the one after it. If it lasts over two seconds, neither is within a second of a moment in its middle.
A leader that has crashed or is cut off makes such a while, and a leader that has crashed cannot tell what it last did. The ways out each break a rule:

- Trust the clocks. That is `--by-clocks`, and R1 forbids it as a default.
- Have each commit wait for a cut. Then one partition's outage stops all the others, and every commit waits for the archive.

The proof asks for less than is refused, in one way. Partitions that still reach each other could order their own commits, and a session or a lock orders others. A cut among just those would still lack the silent partition's last commits, or have to wait for its log
and then place commits that nobody had ordered. So it would serve only a moment at which the silent partition is known to have been idle, and was not built.

## What it costs
A cut is a cost for each second in which a split tenant commits, and not for each transaction. An idle or a whole tenant pays nothing, and a leader that is new on its node asks for one cut.

Counted from the code, a cut is one entry of some 40 bytes in the home's log, and an empty one in each partition that has logged no commit for 100 ms. The home calls each partition six times, and each that has changed calls the home once.
If a leader's clock is over 10 ms ahead, two more rounds are needed. A commit that is applied between the first two rounds of the snapshot waits for the second.

Measured on three nodes as processes, with three partitions led from one node each, and five inserts a second, so that the fixed cost shows. Three runs of 15 s each, with and without a schedule in turn.
Packets are TCP segments with data, and CPU is that of all three nodes.

| what the archive adds, with its cuts or surveys | packets a second | ms of CPU a second |
| --- | --- | --- |
| before, with clocks that agree (release build) | 28, 43, 47 | 5, -1, 22 |
| now (a quick build at optimisation level 1) | 91, 114, 110 | 35, 21, 38 |

So a cut is about 33 packets more than the surveys were. The machine was starved and the builds differ, so the CPU is only an upper bound: 30 ms a second, uploads included.
An insert took about 7.5 packets and 4 ms of CPU there. At 200 a second the cuts thus add 0.3 packets (4%) and at most 0.15 ms (4%) to each, and by division a tenth of that at 2,000. Runs at 200 a second were too noisy to show it. Latency was not measured.

## What failed
- **The cell's time drifted.** Cuts are dated by it, and it was carried for 30 s on a steady clock, which in the simulator is up to 5% off. That is more than the promised second. It now follows the wall clock's pace, except across a jump. This was found by reading.
- **A cut waited behind a move's fence,** which can be up for 5 s while transactions commit. It now takes no place at the anchor, and is void if the layout has changed.
- **The neighbours were named in order of time.** When the cell's time jumps back, cuts of two stretches interleave, and the later neighbour skipped seconds of cuts. It is now the next by timestamp.
- **A named neighbour gave the cut after it,** by the first rule above. A cut's own time now gives that cut.
- **A restore just after a merge and a crash** [did not wait long enough](bugs/moment-refused-just-after-a-merge.md) for the partition that was left.

## The test
`crash_points_by_chance_leave_every_moment_a_prefix_of_the_serial_order` keeps its 100 seeds, 20 moments a seed, tellers, splits, crashes and clocks. Half of the seeds have clocks within 100 ms, and in half they jump by up to 20 s.

| | before | now |
| --- | --- | --- |
| the money adds up, and no commit has read what the state lacks | every moment | the same, and both neighbours of a refusal |
| order across sessions | not checked | no commit in the state began after one that it lacks was acknowledged. Seven more sessions insert in turn, each at one partition, so that nothing else orders them |
| distance, with clocks within 100 ms | a second each way | the same |
| distance, with clocks that jump | not checked | at most a second late, and at most a second and twice the jump early |
| moments | 20 at random, all from the first backup | those, and one inside each outage. Five more are restored from the backups that follow each split |
| a refusal, with clocks within 100 ms | none, which failed at seed 12, and which the proof above shows cannot be had | only in an outage, as below |
| a refusal, with clocks that jump | at first none; then any, for up to half of the moments | only in an outage, or where the cell's time has jumped between two cuts less than a second apart |
| its neighbours | within 30 s of each other, and the first restores | both restore, and are judged as moments themselves. Each is over half a second away, and the database was split |

An outage lasts from a crash that the test has injected until a read of every partition is answered. All that was committed between the two neighbours must lie within a second of one outage, by the test's own clock.

That judgement takes the neighbours' states for those of the two cuts. With the later backups in place it failed at seeds 33, 35, 43 and 87: the cell's time had gone back, so the later neighbour's time had come twice,
and a later backup gave the second state, in order and within the distance. So in the seeds with jumps, such a refusal is judged by restoring its moment again from the first backup alone.

`while_a_partition_is_down_...` had demanded the moments of a lasting outage when all clocks are exactly right. It now demands that each is refused, that its neighbours have none and all of those commits, and that `--by-clocks` gives what was demanded.
