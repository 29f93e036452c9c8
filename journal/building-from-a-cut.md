# A move is built from a pinned cut and the logs

**Problem.** `rookery-bench split --megabytes 2000 --rate 5000 --clients 256` took 316 s, and left the writers 71 s behind. The [mover of differences](moving-differences.md) read at the hot leader, had three replicas
note every written key, read each such key again, and carried it through a two-phase commit at the home. That made about 30,000 keys a second, against the tenant's 25,000. [Three](pages-of-marks.md) [rounds](gaining-on-the-writers.md) of tuning had not changed it.

**Decision.** A builder beside a follower pins the sources at a cut, fills whole shadows from those views, replays the logs with [the reader of commits](reading-commits-in-order.md), compares sums of hashes,
and hands over under the fence. The rules are at the tops of the files in `coordinator/src/repartition`. It writes nothing at a source but its own shadow, and reads no written key again.

## Choices
Only the last was tried both ways. The rest were weighed on paper.

| question | options | chosen, and why |
| --- | --- | --- |
| Where are the next rows built? | New groups, born from files; or a run within each partition, which its indexes adopt | **A run.** The home must keep its id, so with new groups it would have had to keep no families: a fifth partition for four, in the partitioner, the autopilot and the API. A run also needs no new case in the archive, and a replica that was down catches up as ever. The price is that rows pass through each target's log, the hot home's too. |
| Who keeps the log during the copy? | The replica; or the builder, in temporary files | **The builder.** The home is a source and a target, so a held log would have held its own share of the rows. A replica now holds a tenth of a second. |
| A large transaction is open at the cut | Wait until nothing is staged; or take its runs from the view | **From the view.** A tenant with overlapping loads would never have had a cut. |
| A cut of several sources | Close the gates for two commits; or pin each by itself and sort the overlap out | **The gates,** twice in a move. The rounds in between go by closed timestamps, and pause nobody. |
| A batch that is repeated or late | A cursor under a lock; or a count in the replica's state | **A count,** checked as the entry is applied. The handover names the last, so a partition that has lost any cannot prepare. |
| Sizes | Count them at the comparison; or read the old rows all along | **All along,** on up to eight threads. The comparison then checks them, and a change that is for another partition is dropped before it is logged. |
| Where a floating row goes | Follow its family; or leave it where it was first sent | **First sent,** in a table of five bytes a row that goes on in a file past 256 MiB. No family is carried, so none can keep a move from ending. |
| A few families move | Rebuild all; or write them in the handover | **In the handover,** up to about 1 MB. Rebuilding would write as much for two small families as for the whole tenant, where a story allows a tenth. |
| When is a round short? | One batch; or 40 ms | **Either.** With the first alone, a tenant whose every commit has a megabyte was followed 30 ms behind for ever, and never fenced. |

## What the simulator found
- A move's id is unique only within its tenant. Two tenants' builders on one node were taken for each other (`split`, seed 60).
- A follower that was silent, though still linked, held a move up for a second, as its builder or at the pin. Both now take whoever answers within 50 ms.
- A log does not forget what is overwritten, as the notes did. Three writers that rewrote large rows at 500 MB/s left gigabytes to replay for a tenant of 15 MB, before a delay that doubled each second had caught them.
  With more left than the tenant has, it now doubles five times a second.

## Figures
Quick builds, five nodes at a round trip of 1 ms, wide rows, **one run each**, on a machine whose load was 50 to 90 and whose host took up to a third of its time. The same build's speed varied severalfold from one
hour to the next, so only the bytes and the order of events can be trusted. **The goal of 30 s at a p99 of 50 ms has not been shown,** and needs a quiet machine first. Every row was right after each run.

| 2 GB, 1 to 4, at 5,000 transfers a second | seconds | copy | catching up | comparison | fence | writers |
| --- | --- | --- | --- | --- | --- | --- |
| the former mover, on another day | 316 | | | | | throttled, and 71 s behind |
| this one, all through memtables | 108 | 87 | 15 | 5 | raised once, for 47 ms before its commit | not throttled; p99 50 ms at rest, and 1,406 ms during |
| with sorted files, when the machine carried only 1,100 a second at rest | 277 | 218 | 27 | 22 | raised nine times | not throttled, but ever further behind, as at rest |

The replay is no longer what binds: it made up 87 s of writes in 15 s. The copy is. A tenant that is at its limit at rest leaves no room, so the copy throttle stays near its least rate.

| idle | MB | seconds | ms of CPU a MB | MB written for each MB |
| --- | --- | --- | --- | --- |
| 1 to 4, former mover | 487 | 27 | 208 | 6.0 |
| 1 to 4, this one with sorted files, two minutes later | 487 | 33 | 199 | 11.2 |
| 1 to 4, all through memtables and one shared store, an hour earlier | 683 | 13 | 119 | 7.4 |
| 4 to 5, former mover | 487 | 9 | 40 | 2.5 |
| 4 to 5, this one | 487 | 24 | 128 | 9.7 |

So an idle tenant gains nothing yet, and one more partition costs three times what it did. Through memtables, compactions were 36% of the processor time, flushes 10%, the log 8%, and the builder a few percent.

**Sorted files have shown no gain.** A new partition's rows are kept as pages and unpacked (FILL-3), much as in [an attempt that lost](pages-of-marks.md#ingestion-lost), in the hope that a store's own files for each
large replica would change that. The two changes were never measured apart, and together they wrote half as much again. The suspects: pages are flushed before they are unpacked, and a replica gets its own files in
mid-copy, which copies again what is ingested meanwhile (SEPARATE-3). RocksDB also logs a warning for each file. Next, run with `paged: None` in `shadows.rs`, and with a target that has its own files from the start. Keep what wins. [What came of that](moving-as-files.md).

## What it costs
- **Whatever changes is written in full.** Four partitions to five used to write a fifth of the rows. A family of over 1 MB costs every index that goes by family, at every partition. The next step is to spare
  the partitions that neither lose nor gain a row, which the first pass of a small move could find out.
- **The disks need room for a second copy,** until the former rows have been compacted away.
- **A builder's failure starts the move again.** Its table of first places is only in its memory.
- **No move runs between the first restart of an upgrade and `fleet upgrade`.** Applying the former mover's entries, and folding what it left, stay for the sake of stored bytes.
- Two rows with one key, which an early build could leave at two partitions, are now found only by the comparison.

## Not done
- The planted bugs of this mover match its source, but `make mutants` has not been run on them.
- A crash after every step was tried for a split and for a merge of an idle tenant. With writers meanwhile, only the usual sample of steps was.
- Key maps are as they were: held to a sixteenth of a node's memory, beyond which all partitions are asked.
