# Commit timestamps, and a snapshot that pauses no writer

**Problem.** A [snapshot across partitions](snapshots-across-partitions.md) closed every gate for about one commit. In an ORM's schema readers gave way 20 times
a second, and the gates were closed for 10 to 40% of the time. A restore to a point in time also needs a way to cut several logs at one place in the serial order.

**Decision.** Locks still decide the order, and a hybrid logical clock records it (`transaction/src/commit/clock.rs`). A snapshot is an earlier view of each partition, with the next
commits up to one timestamp laid over it in memory (`transaction/src/commit/capture.rs`). The store keeps no versions. A whole tenant's entry grows by eight bytes, and its commit reads the time of day once.

## Options, of which the rejected were reasoned through and not built
| option | why not |
| --- | --- |
| a sequencer for each tenant | a round trip to one node in every commit |
| a plain Lamport clock | a quiet partition's clock lags, so a cut at "noon" would hold its commits of the afternoon |
| the timestamp as the greatest of the prepares', as in Spanner | a partition that was only read frees its locks before the prepares, and must know the timestamp by then |
| freeze all views at one instant, and add what is prepared everywhere | it misses a commit that has freed a read lock and has yet to prepare, and holds the one that overwrote that row |
| order each log by timestamp, so that a view is exact | later commits then wait for earlier ones to be decided, which is the gate again |
| a reader of one partition takes only that one's view | see below |

**A reader of one partition takes the whole snapshot too.** That was not the plan. Its partition's view is not enough, for two reasons. Nothing says that it will stay there, and with no
old rows kept, its first read elsewhere could only abort it, which never happens to a reader now. And the view alone is not strictly serializable. T reads at A and has yet to prepare at B.
U overwrites that row at A, and is answered. A reader that begins then must see T at B, and only T's anchor knows that T has committed. So it needs a round to others anyway.

**Timestamps alone do not keep real time.** U commits after the snapshot has begun at A, and is answered. Its client then commits V at B, where the snapshot has yet to begin. The snapshot
has V without U. No choice of timestamps avoids that unless somebody waits, or clients carry a token. So an entry that follows a snapshot takes effect only once all partitions have begun (SNAPSHOT-2).
That is one round trip, beside the entry's own round trip and flush, so it is seldom felt. It is counted as a wait of the kind `snapshot`.

**A failover must not forget a read.** A partition that was only read logs nothing, so its next leader could give the overwriter a lower timestamp. Logging each such read would add a flush to those
commits. Instead a new leader of a split tenant starts 100 ms above its log, and only a timestamp beyond that is logged. A busy partition never has to.

**The gates stay,** for clusters before format 6, and for a snapshot that meets a bulk load's commit four times in a row. The rule that rationed dear pauses is gone, with its four constants.

**What a wrong clock costs.** No answer. But a clock that is far ahead drags its tenants' timestamps along, and they then only count commits until the time of day catches up.

## Checking it
The simulator's `skewed` workload takes about 50 snapshots a seed among quick commits, with clocks up to a second apart. A quarter of its seeds upgrade midway. It failed on 3 of its first 25 seeds:
a row that was read without a lock is kept for as long as the view's place in the log is the same, and an overlaid view has its base's place.

Eight bugs were then planted, and a hundred seeds each found only two. A snapshot lies 10 ms ahead, so it mostly holds everything that is under way, whatever the timestamps. So the checker now also gets
every commit's timestamp, and compares them along every conflict that clients saw. That is also exactly what a restore needs. Five of the eight are now found within ten seeds. The other three
(TIME-3, a late capture, SNAPSHOT-2) were not found in 250 to 400 seeds, and each has a story.

## Figures
`scripts/reports`: transfers between eight partitions on four nodes, a round trip of 1 ms, flushes of 2 ms, and 11 reports a second. Quick builds on a busy machine, one after the other.

| | tps alone | beside reports | commits held |
| --- | --- | --- | --- |
| gates | 438, 433, 499 | 84%, 102%, 79% | not counted |
| timestamps | 484, 552, 523 | 91%, 95%, 94% | 0.07%, 0.04%, 0.02% of the time |
