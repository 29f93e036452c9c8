# Readers of one partition

**Problem.** A whole tenant's read-only transactions read a view. A split tenant's took locks, even a lone query of one row, so they waited for every writer of that row and its whole queue.

**The proposal** was to keep a few seconds of views by commit timestamp. A reader would take its anchor's view, and read elsewhere as of that timestamp.
[Two histories](commit-timestamps.md) stood against it, so it was modelled first (`transaction/src/reading/local_view/model.rs`): two writers, a snapshot and a reader, in every interleaving, with clocks that differ.

| rule | result |
| --- | --- |
| read the view, unless a prepared commit writes it | fails. T has freed a read lock at A, and has yet to prepare at B |
| unless any transaction that crosses has a write lock on it | holds without snapshots. **Fails with one,** in a history that we did not know |
| and not while a snapshot is being captured there | holds, for all 78 pairs of 12 kinds of writer |
| go on to a second partition by the first one's clock | fails, with two writers that share nothing |

**The new history.** T is in flight at B, and keeps to B. A snapshot begins, with a timestamp after T's. U commits at A with a later one, and is answered. The reader then reads B's view, without T.
So it comes before T, T before the snapshot, the snapshot before U, and U before the reader.

**Why no timestamp will do.** When the reader comes to a second partition, that has two kinds of commit with later timestamps. Some were answered before the reader began, and it must see them. Others follow, in real time,
a commit that it has already missed, and it must not. Only a clock or an earlier message could tell them apart, and [no answer may depend on a clock](../ARCHITECTURE.md#rules). So a reader that may go on needs locks, or a round to all partitions at its start.
No views are kept, and the capture, the gates and the grace all stay.

**Decision.** A lone query can begin again unnoticed, so it reads its anchor's view. It notes its reads as one that has given way does, and at its end they are compared with the locks of those who may be committing across partitions.
A crossing commit need not announce itself, which would have cost each a round: its write lock is the announcement. If the query needs another partition, it locks what it has read and goes on.

**What failed.** At first such a query was sent back to its gateway and run again. That cost a round trip, which a test of trips caught. The model's first run failed through a fault of its own: a prepare did not move its partition's clock.

**A storm of snapshots.** With 384 clients on eight nodes, `clinics` made 1.7 requests between partitions for each commit, and with 128 only 0.02. Nothing in it crosses. Three things fed each other:

| cause | now |
| --- | --- |
| No lone query could use its view while any snapshot was being captured. So they locked, waited, and took snapshots themselves | only the commits that were in flight when the capture began count as crossing. The model holds with that rule too |
| A waiting reader came up every 5 ms to see whether it was in somebody's way, and went back to the end of the queue. Behind a busy row it never had its turn | it keeps its place |
| A reader's patience and grace were fixed, so under load all were late | both grow with the snapshots that are under way, up to ten times |

Together they take it to 0.01 requests. The first two each have a story that fails without them. The third was not measured by itself.

**Left.** A transaction of several statements still locks, also if it is `READ ONLY`, and still gives way in five rounds.
