# A move's rows travel as files, in pieces through the logs

**Problem.** The mover that [builds from a cut](building-from-a-cut.md) took 92 to 126 CPU seconds a GB, where the roofline is 12 to 34, and wrote nine times the tenant. In the profile of an idle split,
compactions had 42% of the processor time, the threads that apply and read 23%, the workers 18%, the log 5% and flushes 4%. So the log was not the cause. Each of three replicas sorted and compressed every row, and then did so
again, more than once, although a new partition's rows were already ingested as sorted files.

## Why sorted files had never gained anything
This was the third attempt ([the first](pages-of-marks.md#ingestion-lost), [the second](building-from-a-cut.md#figures)). We had blamed the pages that are flushed while they wait. Reading RocksDB gave three other causes.

| cause | cure |
| --- | --- |
| While any snapshot is open, an ingested file gets a sequence number. RocksDB rewrites every file that has one and has nothing beneath it, just to take it away | Nobody reads a shadow yet, so earlier snapshots may see the file (S7) |
| Every batch writes the replica's state, which is its last key. So each level's last file spans all new keys, no file fits beneath it, and each goes down through all levels | Compactions end a file before that key. Pieces lie before the shadows, and rows that make no file go last |
| A new partition got its own tree in mid-copy, which copied it again | It is told what to expect, and gets one while it is empty |

Several sources' rows were also mingled, so that their files overlapped. The builder now merges them by key.

## Who writes the files, and how they travel
Only the last was built.

| option | |
| --- | --- |
| each replica, from pages of rows | No new entry. But compressing is the largest cost, and would be paid three times, once at the hot leader. The logs would carry twice the bytes |
| the builder, and they go beside the log, as [a restore's](restoring-from-files.md) do | It saves the log's write, about a fifth of what is left. But a replica that lacks a file applies nothing more until it has copied a sibling's whole tree (LOAD-3). That is harmless for a restore, and not for a home that serves |
| new groups, born from files | The same saving, with a new id for the home, which [the rest cannot have](building-from-a-cut.md#choices) |
| one entry for each file, as CockroachDB has | Every tenant's commits would wait behind megabytes. Entries of 256 KiB would make a million files of 400 GB |
| **the builder, and they go through the log in pieces** | No new way to fail: a piece is a row until its file is ingested, so crashes, snapshots and failovers need no case. Most are deleted before a flush |

A file has a 32nd of its target's share, so that little waits at the builder. With shares under 128 MB that would be many small files for a tree that others share, so those go as rows.
A story of a slow target showed how far ahead files let the builder read, and a test of loads what they do to such a tree.

A serving partition can take files too, since its leader puts each together before it proposes the entry (FILL-6). That also keeps a file which the builder's disk has damaged from stopping three nodes.
A key names its replica's generation, which differs among replicas. We considered a file for each generation, and chose to let the odd replica rewrite it, at about a compaction's cost.

## Smaller changes
- **Writers that swamp a move are slowed in every stage.** A story with other timing left 2 GB to replay for a tenant of 15 MB, all written before the first replay could be judged. Once more is left than the tenant has,
  its writers are now slowed to 32 MiB a second, during the copy too.
- **First places of neighbours take a byte.** At five bytes a key, the table left memory at 45 million rows, and each further row then cost a read and a write of a file. Serial ids now share blocks of 256, so
  about 200 million fit, and beyond that only reads go to the file. Random keys are as they were.
- **A copy's threads yield.** They were those that apply commits, which wake ahead of workers. They now have a tenth of a worker's weight, as compactions do.

## Figures
`rookery-bench split --megabytes 2000 --rate 5000 --clients 256`, from 1 to 4, with wide rows. Shipped builds took turns on 32 quiet cores, with five nodes, a round trip of 1 ms and a flush of 2 ms.
The p99 at rest was 26 to 29 ms. No writer was slowed, and every row was right.

| three runs each | seconds | of which copying | comparing | p99, ms | fence before its commit, ms | longest pause, ms | CPU s a GB | GB written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 41.5, 41.6, 46.1 | 32 to 35 | 6 to 8 | 43 to 44 | 29 to 32 | 76 to 83 | 142 to 167 | 17.5 to 18.3 |
| after | 21.3, 24.0, 23.3 | 14 to 17 | 6 to 7 | 40 to 44 | 28 to 34 | 71 to 83 | 53 to 61 | 6.9 to 8.0 |

**So most of the 108 and 277 s that we had seen was the crowded machine,** which carried only 1,500 transfers a second at rest. The changes were not measured apart. The processor time includes replaying the tenant's writes.
That run's build had our own cut of compacted files, which [the one for bulk loads](bulk-loads.md) has since replaced.

The next are quick builds on a crowded machine, one run each, so only the bytes and the processor time mean much.

| idle, 977 MB | CPU s a GB | MB written for each MB |
| --- | --- | --- |
| 1 to 4, before | 92 | 8.9 |
| after | 47 | 3.7 |
| 4 to 5, before (of 487 MB, on another day) | 128 | 9.7 |
| after | 32 | 3.3 |

The files are 0.45 of the rows, and are written by the builder, in three logs and in three stores. That makes 3.2, so nothing is compacted.

## What is left
- **A builder's failure starts the move again.** To go on, another node would need the commits since the cut, which only the builder has kept.
- **Partitions that neither lose nor gain a row are rewritten,** once more than 1 MB moves.
- Nothing over 8 GB had been split, and no tenant with narrow rows. [Both came later](a-hundred-gigabytes.md).
- From 4 to 5 the p99 rose from 44 ms to 58, over the limit. The copy throttle allows one and a half times the calm latency once there is no room.
- The comparison is a third of the time, and reads each index of a partition on one thread.
- One builder compresses everything, and one thread places an index's rows.
- A file that arrives while the flushed files of its tree are being compacted goes to the first level, and is rewritten like them.

## The question for separate machines
Does a split's time grow in proportion from 2 GB to 20, on real disks and a real network, and does it end with every row right though a node dies meanwhile?
One machine cannot say: its nodes share a disk, which has no room for three copies twice over, and their files travel by loopback. Eight servers and a client are the fewest for four partitions and then five, with a node to lose.

**The answer, as far as 8 GB.** Loading took 39 MB/s there, so 20 GB was not tried. These are quick builds on eight servers of four cores, which lost up to 37% of their time to their hosts, one run each. Every row was right.

| | 2 GB | 8 GB, with a kill |
| --- | --- | --- |
| the load, s | 54 | 200 |
| a new cut in four, idle, s | 45 | 80 |
| 4 to 5 at 1,000 transfers a second, s | 62 | 191 |
| p99 before and during that, ms | 443, 233 | 240, 192 |
| the longest pause, ms | 112 | 107 |

Four times the rows took 3.1 times as long. The p99 before came straight after the first move, so it is no baseline. A source's leader was destroyed 45 s into the move, which went on. The slowest transfer then took 3.5 s.
In the smaller load, with no fault given, 32 COPYs were lost in failovers whose cause was not found. The stores stalled writes in both runs.
