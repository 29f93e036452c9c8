# Orders whose rows are on the disk

**Problem.** The measure holds its data in memory. With TPC-C on a disk, and data five times the memory, Rookery carried about 0.6 of PostgreSQL's rate, with its nodes 38% busy. `make larkspur LARKSPUR="--part steady"` now measures that.

## Three causes
**Reads went one by one.** Stock-Level looks up 200 rows, and Delivery reads 40 places. Each is 4% of the mix, so they decide the p99.
A split tenant already announced the lookups of many rows together. The same places now tell a *cold* leader to *preload* them (`transaction/src/reading/preload.rs`): it tries each in memory, and reads the rest on up to eight threads.
That takes no lock and returns no row, so it may also run under `UPDATE ... FROM` and `FOR UPDATE`, and for the later statements of a pipeline. A leader is cold from a miss until 64 preloads in a row have found everything.

| option | |
| --- | --- |
| RocksDB's `MultiGet` | it overlaps reads only with io_uring, which this build lacks and many containers forbid |
| run the statement once without waiting, and note what it missed | any statement would gain, but it runs functions twice |
| hand every key to the threads untried | no read is tried twice, but most keys are in memory. The tries are 4% of the profile, and those that hit fill the cache of rows |

**What was read was not kept.** The first version gained almost nothing, and the profile said why: 8.0% was still in single reads on other threads, and 0.4% in preloads.
Among other tenants, a partition may replace only a quarter of the cache a minute, which here is 200 blocks a second. Beyond that a read left nothing behind, so a preload was skipped.
And one row of stock was read from the disk three times: by the scan, by the lock step, and by a foreign key.

| option | |
| --- | --- |
| raise the limit | it is what keeps a neighbour's rows in the cache |
| keep the rows in the transaction | they are right for one view only, and under load the view changes with every commit |
| **a small table of passing rows** beside the cache of rows | built. A row serves while its stripe has had no write, so writes do nothing for it. Single reads on other threads fell to 2.0% |

**A join scanned 100,000 rows for 200.** We expected that the planner lacked the cost of a cold scan. It took that scan for 20 rows. The sample bisects the gaps between keys, and the middle of a gap fell among the numbers of one byte, which take most of the space of keys.
Their spacing made a gap of two whole warehouses look like 500 rows, and a guess that is too low is never put right. The sampler's test had encoded numbers in another way. A midpoint is now as short as can be, and so falls between two values of the leading column.
These are the worst errors of a run's place in the table, as a share of the table, from a copy of the sampler in a script:

| keys | before | after |
| --- | --- | --- |
| 5, 9 and 50 leading values, each with 10,000 or 100,000 rows | 0.60, 0.77, 0.32 | 0.00, 0.12, 0.08 |
| four columns, as of order lines | 0.19 | 0.12 |
| numbers, text, hashes | 0.03, 0.14, 0.08 | 0.00, 0.15, 0.09 |

A value that was never seen to end within a run is also no longer guessed at the sample's own size. The planner still has no cost for the disk: a cold lookup is dearer beside a scanned row than a warm one is, so that cost would favour the scan.

## What each gained
Three tenants of nine warehouses on the same files, batched, at 610 tps for 15 s. Quick builds, one or two trials each, on a machine whose other cores and disk were busy with builds.

| | the tenants' p99, ms | Stock-Level: p50, p99 | Delivery | New-Order |
| --- | --- | --- | --- | --- |
| before | 259, 91, 62 | 32, 259 | 48, 599 | 30, 273 |
| preloads, the sampler and [peers first](peers-first.md) | 94, 91, 80 | 25, 98 | 51, 159 | 28, 94 |
| and passing rows | 49, 46, 50; 65, 65, 55 | 16, 35; 18, 42 | 34, 74; 40, 81 | 27, 52; 30, 76 |

Those had the autopilot off. A transaction took about 5 ms of processor time in all three, read 47 to 73 KB and wrote 3 to 8. Both later builds failed at 900 tps.
**No rate has been held for five minutes, and PostgreSQL has not been run at this size,** so the ratio of 0.6 has no successor yet.

With zstd at the bottom, three tenants of five warehouses took 109 bytes for a row just after their load, where nine warehouses had taken 138. PostgreSQL's earlier figure is 236.
**In that run every trial had a backlog of seconds,** even at 500 tps with the nodes 28% busy. The machine's load average was near 100, its host was stealing a fifth of its time, and a transaction cost 7 to 13 ms.
That may be all. But it was also the only run with the autopilot on, and the only one with the new floors of admission and with partitions in files of their own, so repeat it on a quiet machine first.

## What is left
- At 900 tps the profile is spread out: statements 38% (reads of the store 11 of those), reads on other threads 6, applying 7, the log 7, checking files for rot 5.
- A range beyond the tenant's share of the cache is read twice, the second time from the kernel's cache ([no longer](lasting-rate.md#what-was-changed)).
- The foreign keys of a whole tenant's `INSERT` of many rows are still checked one by one, and the first statement of a pipeline that begins its transaction is not preloaded with the rest.
- The packer has no ceiling for a disk's reads.
- The autopilot took the load of nine warehouses for lasting work, and split the tenants in its midst. That load was stopped after five minutes. With the autopilot off and more memory it took two.

## Again, with a disk of its own
Two quick builds ran `--part steady --orders batched` side by side on one machine, one trial of 30 s after another. The later has the dives and the cache of this section, and compares fewer locks when it learns from a transaction.

| | the tenants' p99, ms: before | after | Stock-Level's p99: before; after | µs: before; after | KB read: before; after |
| --- | --- | --- | --- | --- | --- |
| 610 tps, from 20 s after the load | 1,553, 756, 693 | 42, 42, 41 | 5,480; 23 | 6,256; 4,241 | 65; 9 |
| 610 | 57, 40, 46 | 38, 38, 42 | 1,181; 22 | 4,751; 4,189 | 28; 10 |
| 610 | 80, 76, 73 | 71, 65, 63 | 60; 38 | 4,697; 4,529 | 13; 13 |
| 810 | 58, 80, 54 | 51, 47, 48 | 80; 26 | 4,264; 4,063 | 19; 18 |

What the host stole was not recorded, and the third trial was slow for both. The changes were not run apart: the first two rows are mostly the plan's, and the last two show how little is left for the cache once that has had two minutes to fill.
A row took 109 bytes. **No rate was held for five minutes, and PostgreSQL was not run.**

**The backlog of seconds had two causes.**
- *Stock-Level still scanned.* A sample's runs now lie where a leading value ends, so they see each district's latest orders far too often. Its 200 lines were taken for up to 11,000, and the join hashed a warehouse's stock.
  Feedback only ever raises an estimate, so the plan stayed. Such scans take turns, one at a time, and held the tenant's whole pool.
- *The autopilot split a tenant* after three minutes, in both builds, for its working set. A node's ceiling for its cache is stretched while misses make nobody late, and that was taken for room.
  The move took 143 s, and that tenant's p99 was 14 to 21 s meanwhile. Room is now judged by the real cache.
  **That is only partly mended.** A later quick build with the autopilot on passed eight trials in a row at 740 tps, with p99s of 29 to 45 ms and 3,400 to 3,900 µs, and split nothing in those five minutes.
  But 13 to 52 s after the last trial it decided to split all three tenants, for the cache. Either the idle nodes seemed to have room, or the split only comes later. A longer run would tell.

| for the plan | |
| --- | --- |
| a sample without that bias | the bias is what mended the last error, and columns that go together would still mislead it |
| look rows up until that has cost what the hash table would | it bounds the loss for one order of the join, and not for the other |
| feedback from scans that end early | the first run of each variant still scans, and so does one after each forgetting |
| **an index dive** (`sql/src/execute/dive.rs`) | built. It reads a quarter of what the plan expects and at most 1,000 rows, only when a join is planned |

**The cache filled slowly.** A miss was charged 4 KB of the tenant's share for a row of 450 bytes, so 200 rows a second were kept, and the rows had only a third of the cache. A tenant that is short now keeps the row alone, and free room is not rationed.
One miss in 32 still keeps its blocks, since RocksDB cannot cache an index's partition without the data block.

**A wrong guess:** that the throttle on long polls, which leaves such a tenant one worker of two, was the limit. At 750 tps the medians were the same with `--fair-shares off`.

## Beside PostgreSQL
The shipped build of a00696fe, with `--part steady --orders batched --seed 71 --seconds 12 --trials 6`, one run of each side on nine cores. Nothing else used the disk.

| | tps | seconds | the tenants' p99, ms | busy, % | µs | KB read | KB written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rookery | 1,200 | 12 | 34, 34, 34 | 42 | 2,107 | 10 | 5 |
| | 1,390 | 12 | 36, 36, 35 | 47 | 2,030 | 12 | 5 |
| | 1,460 | 12 | 49, 42, **68** | 56 | 2,312 | 14 | 7 |
| | 1,690 | 12 | 50, 48, **56** | 61 | 2,185 | 13 | 7 |
| | 1,390 | 300 | **318, 159, 77** | 62 | 2,678 | 31 | 34 |
| PostgreSQL | 900 | 12, twice | **52**, 48, 49; 49, **51**, 47 | 48 | 3,220 | 86 | 170 |
| | 860 | 300 | 41, 42, 42 | 41 | 2,850 | 118 | 174 |

**A short trial flatters Rookery and not PostgreSQL.** For 12 s it has 1.6 times the rate. Over five minutes it wrote seven times as much for a transaction, and failed. That run was stopped during the next lower rate, before its audit, and its logs were not kept.
A row took 110 bytes, and 242 in PostgreSQL.

**We take the writes for compactions, by arithmetic.** Orders are appended at 90 places of a tenant's tables, and stock changes everywhere, so each level overlaps all of the next. A node flushes about 1 MB a second, and the last level takes ten for each: about the 11 that it wrote.
That is well above the least pace, so the pace must swing between that and none. A split by the autopilot would write as much, and was not ruled out. Neither of these was built:

| option | |
| --- | --- |
| a pace that falls back slowly | it would spread the same work evenly |
| levels five times apart, not ten | it halves the rewriting of the last level, and takes an eighth more of the disk |

**That arithmetic was wrong,** and neither option gains anything: see [the rate that lasts](lasting-rate.md).
