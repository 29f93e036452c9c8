# Marks in pages, and why a move's rows are not ingested

**Problem.** The [mover of differences](moving-differences.md) made 12 to 44 MB/s under load, where the aim is 100. The suspects were that rows pass through the home, through the log and a memtable,
and through the store again when they are folded. The first is true only of catch-up: a bulk copy already goes from each source straight to its targets.

All figures are of quick builds, five nodes at a round trip of 1 ms on tmpfs, on twelve cores that builds were using too. The machine's load was 30 to 180, and the same run could take twice as long
a minute later. Processor time varied by a third. So the times prove little, and **nothing here shows 100 MB/s or 50 ms under load.** `make bench-split` will, or will not, on a quiet machine.

## The roofline
The tenant of `rookery-bench split` has 5,200 keys in a MB, and three quarters move from one partition to four. Bytes are cheap: three replicas compress them for the log and for a flush, some 10 ms a MB.
Keys are not. Each that moved was written nine times (a mark, the row and a tombstone, at three replicas), at about 0.7 µs under the store's one writer's lock, and then compacted.
At 100 MB/s a node with a replica of the source would hold that lock for some 70% of the time, and every commit waits for it. Without the marks it is 45%.
The copy, the comparison and the fold also come one after another, so each must make about 300 MB/s for the whole to make 100.

## What was done
- **Marks are stored 180 to a row** (`mark_pages.rs`). Readers lay a shadow's own rows over its pages, so catch-up and the overlay write as before. The price is a seek for each lookup that finds no row of its own.
- **Lookups read ahead** (`lookahead.rs`). Parents, entries and notes are asked for in order. The first version decoded every mark that it passed, and a batch of 3,500 rows whose parents lie among 100,000 took 37 ms.
  It now keeps the pages as they are.
- **The comparison reads at all partitions at once.** It refilled only the stream that had run out, so they took turns.
- **Three batches are on their way at once** (BULK-4). Timing each stage showed delivery to be the slowest: 23 ms for 2 MB, of which a target's commit took 11.
- **Batches are joined** where most rows turn out to stay, and those are no longer charged to the pace as if they were copied. Entries are encoded off the workers, and go to the store one by one.
- **The pace** grew by a fifth in a window, and only while transactions took under 30 ms. It now grows by 40 ms over their latency, up to twice. At its least rate, batches of 48 KB made some 300 commits a second,
  nearly as many as the tenant. They now have 256 KiB at least.

Seconds for an idle tenant of 683 MB, one run of each:

| | 1 to 4: copy | compare | fold | ms of CPU a MB | 4 to 5: copy | compare | ms of CPU a MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 14.7 | 4.4 | 5.9 | about 110 | 5.7 | 1.9 | about 55 |
| pages, reading ahead, the comparison | 6.8 | 2.3 | 3.6 | 117 | 5.7 | 1.1 | 37 |
| and joined batches (two runs) | 9.1, 11.9 | 2.6, 3.6 | 3.3, 4.0 | 87, 107 | 4.4, 5.0 | 1.1 | 21, 25 |
| and several on their way | 8.7 | 1.7 | 2.8 | 116 | 3.1 | 0.8 | 30 |

The first row was taken at a bad moment, so that table flatters the change. Timed alternately on 340 MB, at a load of 64 to 85, the gain is small. There was time for only two pairs:

| | MB/s, 1 to 4 | ms of CPU a MB | MB/s, 4 to 5 | MB written by 4 to 5, and after a rest |
| --- | --- | --- | --- | --- |
| before | 23, 28 | 104, 125 | 51, 57 | 1,031 and 1,689; 902 and 1,483 |
| after | 28, 32 | 100, 111 | 66, 48 | 793 and 1,236; 595 and 867 |

The guess that pages would save a third of the processor time was wrong: it is a tenth at most. What they take off the source's commits could not be seen on this machine.

## Ingestion lost
An entry is too small for a file, and must reach the store with its state (APPLY-1). So the prototype (9fad1382, removed by a66f5ee6) stored each entry as one row, and a later entry
made a sorted file of 16 MiB of them, ingested it, and deleted those rows, in the hope that most would never be flushed. One to four then wrote **6,729 MB against 4,558**, and took 103 ms a MB against 87.
That was one run, but four without it wrote 4,558 to 5,187. The likely causes, which were not traced: RocksDB puts a file deep only if no file there spans its keys, and in a shared store one always does.
So it is compacted like a flushed one, and the rows that wait for it are flushed besides. It could have served only a first split anyway, since the keys of several sources are interleaved.

## What binds it now
- **Compactions** are 30 to 38% of the processor time of a first split, and flushes 9%. In a store of a few hundred MB each compaction of flushed files rewrites most of it, whatever caused it.
  So four to five wrote 19 to 30% of what one to four did until it was done, and 33 to 53% after a rest, as such a compaction fell due or not. Under load it was 30 to 39% after the rest.
- **The fold** writes a tombstone for each key that left, between the source's commits. It comes after the handover, so the new partitions serve meanwhile. A compaction filter would need no tombstones, but would rewrite all that stays,
  and drop rows that an older view still needs. Range tombstones void the cache of rows, and floating rows are interleaved. Neither was built. Rows that arrive at a partition which had some of their index are still written twice.
- **Under load, the pace.** Where the p99 at rest was 40 ms or more, it rightly stayed near its least rate: 11 to 18 MB/s for one to four, and 26 to 60 for four to five, with a p99 of 60 to 110 ms.
  One run of 1.5 GB on eight such cores took 134 s for its bulk copy, and was cut short. 15 GB was not tried.
- **Catch-up** still passes through the home, at 10,000 to 30,000 keys a second here. 5,000 transfers a second write 25,000. If a quiet machine is not well faster than that, the writers will be throttled.
