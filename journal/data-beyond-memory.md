# Data beyond memory, and runs of deleted rows

## Filters and indexes
**Problem.** Each file's filter and index were cached whole. They are 1.5% of wide data and 5% of narrow, so they outgrew the cache at about 18 and 5 times the memory. A transaction then read 1,560 kB in place of 16,
and with the kernel's cache emptied its p99 was 1,224 ms. In RocksDB alone a read went from 13 µs to 509 at 200 times the cache, and with partitioned filters and indexes it stayed at 13.

They are partitioned now, in blocks of 4 KiB, with the top level pinned. We kept the last level's filters. Dropping them saves nine tenths of that memory, but every insert proves its key absent.

A unit test shows that a cold lookup among 200,000 rows leaves under 64 KiB in the cache.

`MEMORY=224MiB make bench-copies BENCH="--steps serve,serve --megabytes 4700"` has wide rows of 20 times the memory, and keeps emptying the kernel's cache. At 1,500 tps the medians were 17 and 16 ms, and the p99s 61 and 120,
with no pause over 151 ms. That was a quick build on six cores, of which the host stole 7%. So the cliff is gone, but **50 ms is not shown.** The load alone took 262 s, and a second try on a quiet machine was cut off after 280.

## Periodic compaction
The pacer is a compaction filter, and RocksDB gives any store with a filter a rewrite of every file each 30 days. It is off: the scrubber reads all files daily, and the filter drops nothing.
The 30 days after which a file of an upper level is compacted stay, and are now set by name, since they carry deletions down.

## Runs of deleted rows
**Problem.** Under TPC-C, compactions wrote 13 times what was flushed, and 84% of that began at files which were marked for 2,048 deletions in a row. Eight such compactions rewrote 731 MB to move 28.
The marks were there so that a scan at the head of a queue need not cross all that was ever taken from it.

| option | |
| --- | --- |
| compact only the dead range | A compaction takes whole files, and a flushed one spans all keys. So it still rewrites the first level, and a file's worth at each other |
| cut files at each index | RocksDB cuts at a prefix of one length. An index that has adopted a run has a longer one |
| compact once scans have wasted as much as that costs | By arithmetic, a core at 100 deliveries a second |
| RocksDB's conversion of runs to range deletions | Experimental, and readers would write to a memtable that has one writer |
| **remember the run, and jump over it** (`storage/src/durable/gaps.rs`) | No write at all. A put into a gap splits it |

A scan learns of a run by failing: it allows RocksDB 256 skipped keys a step. Files are still marked for a quarter of a million deletions, for runs into which rows keep coming back.

Two first versions were wrong on paper. A snapshot may hold a write more than it is known to, so a gap must date from its owner's last write and not from the scan's snapshot (GAP-3). And with one number for all owners,
the view of an idle partition would never have been new enough for any gap.

## zstd
It is used at the last level of [large partitions' own trees](replicas-as-files.md). In the shared tree the last level is often the one that every flush is merged into. On samples of rows, with the `zstd` command:

| blocks | wide: ratio; MB/s in and out | narrow |
| --- | --- | --- |
| level 1, 4 KiB | 1.74; 149, 415 | 3.01; 279, 564 |
| level 1, 16 KiB | 1.88; 165, 767 | 3.17; 302, 843 |
| `--fast=1`, 4 KiB | 1.18; 194, 1,152 | 2.40; 439, 969 |

Blocks stay at 4 KiB, since a miss would cost twice as much for a twentieth of the room.

## Both, under TPC-C
One node of two cores and 512 MiB, nine warehouses, `--batched`, offered 600 tps for 240 s. One run each, side by side, of a quick build on a shared machine. Neither kept up.

| | before | after |
| --- | --- | --- |
| stored after the load, MB | 632 | 493 |
| written for a transaction, log included, kB | 10.3 | 5.6 |
| CPU for a transaction, µs | 4,240 | 5,040 |

**The CPU rose.** We take that for zstd: Stock-Level then scanned 100,000 rows that the cache did not keep. We did not separate it from the gaps, nor from the machine's noise.
