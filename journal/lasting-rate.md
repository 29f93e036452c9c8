# The rate that lasts, with data beyond memory

**Problem.** In [the steady part](cold-reads.md#beside-postgresql), 1,390 tps passed for 12 s and failed over five minutes, with 34 KB written for a transaction. We took that for compactions.

**How we looked.** The measure now prints the late transactions of each second. A build with counters logged, each second, the pace, the levels, and each kind of read. Beside that we sampled every thread, the disk and the stolen time, and timed each exchange of each late transaction.
Most runs began from one saved load, so the nodes had just restarted. **All ran beside builds, on a shared disk and a host that stole up to a tenth,** and lateness followed that more closely than anything else.
So the comparisons here are of two clusters side by side, one run each, and none of them is a highest rate.

## It was not compactions
At 1,150 tps for 170 s, with the shipped build and counters:

| | |
| --- | --- |
| written for a transaction, by all copies, log included | 8 KB, and 9 in a run of five minutes at 990 tps. Not 34 |
| processor time for one | 2,620 µs, of which compactions 149 and flushes 43 |
| the pace | the least, 8 MiB a second, in nine seconds of ten, at 1,390 tps too. Compactions were idle for part of it |
| rows read from the disk, for one | 2.7, at about 190 µs each, and 0.25 ranges |
| late, by spans of 15 s | 0 to 1%, but for one span in which the shared disk stalled under both clusters at once |

**The 34 KB did not come back,** so we cannot say for certain what it was. A split writes that much, and the three tenants' p99s were far apart, as when one is being split.

**No shape is much better.** One tenant's tree alone, in a small program on RocksDB, with 276,000 transactions after 138,000 to age it. These are its compactions, for a transaction at one node:

| levels apart; first level; files; flushed files | rows | bytes | µs | above the last level, MB |
| --- | --- | --- | --- | --- |
| **10; 10 MB; 20 MB; 4, as it is** | 95 | 2,414 | 81 | 51 |
| 10; 10; 4; 4 | 98 | 2,539 | 90 | 57 |
| 5; 20; 20; 4 | 95 | 2,455 | 88 | 91 |
| 5; 20; 4; 4 | 87 | 2,247 | 82 | 94 |
| 3; 20; 4; 4 | 71 | 1,866 | 69 | 103, and still growing |
| 5; 40; 4; 8 | 66 | 1,672 | 53 | 100, likewise |
| universal, with a quarter more room | 73 | 2,913 | 88 | 58 |

Our arithmetic had the last level take ten bytes for each that is flushed. But patches of the same rows merge on their way down, and RocksDB chooses the files that overlap least. The best line saves 3% of a node, by putting work off, and gives every read two more files to ask. The shape stays.

## What was changed
**A tenant was held back for neighbours that were not there.** Once a step has computed for 0.1 ms, its later polls are deferred, and deferred tasks get one worker of two. Every statement that waits for the disk is such a step.
That held whenever the *cell* had two active tenants, though each node here leads one. [An earlier try](cold-reads.md) saw nothing, since it compared medians at a low rate.
In the first minute of the shipped build at 1,150 tps, 389 transactions were late, and 55 beside it with `--fair-shares off`. The two shared their files' pages, which favoured the second.
Nothing is now deferred at a node where no other tenant has a session or a share (`admission/src/lib.rs`). Debts, turns and rations still go by the cell, since those also guard other tenants' followers.
**A large tenant among small ones pays as before.**

**A stall lifted the pace.** A quarter of a second with few commits counted as an idle node. At 1,390 tps beside a disk that another program was filling, flushes and compactions ran freely in 10 to 14 of 261 samples on each node, just when the log was waiting. It now takes two seconds.

**The store's threads did not give way.** They had a tenth of a worker's weight but the same time slice, so a worker that woke waited out their step. They now have a slice of 4 ms. This is how late a thread woke on one core, beside one that computes for 1.5 ms in 4.5, in two runs:

| | alone | the usual slice | 4 ms |
| --- | --- | --- | --- |
| mean, µs | 122, 120 | 229, 321 | 148, 114 |
| p99 | 218, 204 | 1,574, 1,573 | 1,008, 326 |

**A flush goes at 6 MiB a second, not 16,** or four times what the store takes in. That is for the main job, where a flush took a tenth of a node that was 80% busy for two or three seconds, and those were the late ones.
Whoever asks for a flush while one is under way, without hurrying it, waits longer.

**Short ranges stay for a moment** (`storage/src/durable/store/passing.rs`). A tenant's share of the cache ran out after two and a half minutes at 1,390 tps. From then on a range's preload keeps nothing, and the statement reads it again, one range after the other.
The first 16 blocks of such a scan now stay, in a sixteenth of the room for blocks, and give way only to each other. A test shows that the second read is gone. **What it gains was not measured:** the run below ended before the share did.

**Together,** in quick builds at 990 tps for two minutes, which is more than either can carry:

| | busy, % | late, % | p50 of New-Order, Delivery, ms | the tenants' p99 |
| --- | --- | --- | --- | --- |
| before | 78 | 37.5 | 44, 55 | 227, 536, 392 |
| after | 76 | 17.2 | 33, 41 | 135, 369, 149 |

## The split for the cache
A node had room by what it used in the last seconds. So it had all its cache to offer whenever its own tenant paused. And a tenant *suffered* if a few long queries were late and missed. A slow audit at the measure's end is both at once, which would fit the splits that came just after the last trial.
We found this by reading: no run here split anything, though two were overloaded for minutes.

| option | |
| --- | --- |
| judge each node's room over a longer time | a node that leads nothing for the moment would still have room, where moving a leader would do |
| put the split on trial, as one for work is | the harm is the move itself |
| **count the fleet's cache, less what the others come back for** (`autopilot/spare_cache.rs`) | built. Each partition that has been busy in the past day claims its working set, up to one node's. What is left must hold the tenant's, or twice what it has. It needs five transactions a second too |

So a tenant whose neighbours are busy only at other hours is not split into their idle cache. **A split that is worth it costs what it did:** the p99 of 14 s during one was not looked into.

## Tried, and of no use
Side by side with the run of the first table, a second cluster had all three. It read as many rows from the disk (2.74 against 2.70), took the same 2,620 µs, and was as late.

| | |
| --- | --- |
| keeping the parts of filters and indexes that any read needs | they were all cached already: it fetched three a second |
| five sixths of the cache for rows, not two thirds | the misses are of rows that are read once |
| a pace that remembers the last minute's work | the pace was hardly ever above its least |

## With all of it, in the shipped build
[The figures](../docs/larkspur.md#the-steady-part) are of fad87545's code: 990 tps held for five minutes, and 1,330 narrowly did not, where PostgreSQL held 740. Builds and tests shared the disk with all three runs. The build from before was not run in turn with it.
At 1,330 tps few were late in the first 150 s, and some in most seconds after that. That is about when a tenant's share of the cache runs out, but the cause was not traced. The run at 990 split nothing; the other's decisions were not kept.

## What stands in the way
Processor time, spread thin, and a limit that leaves little room to queue. On nodes that are half busy, a New-Order takes 23 ms, 7 of them its commit, and a Delivery 28. These are shares of all nodes' time, at 990 tps with the shipped build, without the pass of the scrubber that the restart had set off:

| | % |
| --- | --- |
| statements at the leader, without their reads | 22 |
| reads by key: of the cache of rows, of RocksDB in memory, and on the disk's threads | 4, 5, 7 |
| scans | 5 |
| applying | 8 |
| compactions, in a stretch that had many | 10 |
| the log | 7 |
| the gateway, the links, the host, and waking threads | the rest |
