# Pacing compactions, and what else set the tail

**Problem.** Large tenants missed the limit with their nodes 40 to 70% busy. We blamed compaction.

**How we knew.** The measure now prints how many transactions were late in each second. At 13,800 tps the median second had 36 to 265, and the worst 1,650 to 3,170.
So stalls bound the rate, and not the load. We then sampled three nodes for 150 s at 7,000 tps, and listed the tenths of a second in which unusual code ran.

| what ran | where | for how long | what was done |
| --- | --- | --- | --- |
| compaction | a thread of equal weight, and all of the disk | seconds | paced, and a tenth of the weight |
| a flush of the store | likewise | 25 to 40 ms | a tenth of the weight |
| the packer's plan | likewise, at the directory's leader | 500 ms | a thread of a tenth of the weight |
| the census, the survey for splits, the reconciler, the search for strays | on a worker, without a pause | 10 to 25 ms each, every 2 s | a thread of a third of the weight |
| truncating some 2,000 logs after a flush | the task that drives all replicas, and then one write of the log | 27 and 21 ms | 128 replicas at a time |
| comparing 9,000 replicas' members with the peers' | that task | 11 to 31 ms, every 30 s | likewise |

So compaction was one cause of six. The other five grow with the number of tenants, and not with their traffic.

## Options for compaction
- *RocksDB's rate limiter.* Its rate cannot be changed through the C interface, and a fixed one would cap bulk loads. The tuning one gains 5% in a hundred refills, and has
  a range of twenty. We read its code, and did not run it.
- *RocksDB's lowered priority.* That is niceness 19, a seventieth of a worker's weight. [Fair shares](fair-shares.md) left it for fear of a stalled store. It also does nothing for the disk.
- **A compaction filter that waits** (`storage/src/durable/pacing.rs`). The rate follows the files that wait, so it corrects itself. Flushes pass no filter, and are only demoted.

## What it gained
Pacing, the lower priorities of the store and the plan, and [a thread for the log](../crates/server/node/src/threads/priority.rs) with a short time slice were measured together with
[the store's cheaper reads](cheaper-rows.md), in three runs on a quiet machine, without profile guidance. At 7,680 tps:

| | late, of 115,000 | median, ms | flushes a second |
| --- | --- | --- | --- |
| before | 1,201, 800, 8,404 | 7.6, 7.1, 10.2 | 361, 355, 337 |
| after | 651, 4,819, 1,119 | 6.4, 10.0, 6.9 | 412, 374, 399 |

**The tail did not measurably improve.** That is what sent us looking for the other causes. The log does turn round a tenth faster. The last three rows of the first table came
afterwards, and were not measured apart from the rest of that batch: see [the measure](larkspur-measure.md).

## A low priority gave the background a whole core
Trials still failed in one or two seconds, with the nodes 51 to 69% busy on average. We guessed at a lock that a demoted thread held, and at the log's rewriting.
So we logged every round of a worker over 5 ms, and every write of the log over 8. The late transactions came with neither.

Then we sampled each core, idle time included, and listed tenths of a second. These are shares of a node's two cores at 15,210 tps, on the guided build:

| | workers | other threads | idle | late in that tenth |
| --- | --- | --- | --- | --- |
| before a flush | 86 | 5 | 8 | 0 |
| during it | 47, 46 | 52, 52 | 0, 0 | 843, 1,053 |
| after it | 85 | 3 | 9 | 856 |

A thread of a tenth of the weight had one core, and both workers shared the other. Weights count only within a core. When no core is idle a thread wakes where it last ran,
and by our reading of Linux, busy cores are balanced only every 16 ms for each core of the machine. The census and the packer did the same every two seconds.

| option | |
| --- | --- |
| `SCHED_IDLE`, whose core counts as idle | not tried again: a busy machine would starve the store, and a thread cannot leave that class without a privilege |
| pinning each worker | not tried: the nodes of a local cluster would be pinned on top of each other |
| **a worker that finds another on its core moves,** by narrowing its affinity and restoring it | kept. In the listing of a quick build at 11,920 tps, the workers then had 83 to 90% beside a compaction, and transactions were late only where a node had next to no idle time |

## Less to do in the background
| | before | |
| --- | --- | --- |
| a move of a leader flushes no store | a flush every 5 s at every node, so a compaction every 20 s that rewrote 1.5 million rows for 0.3 million new ones | compactions had 3.7% of the nodes' time |
| the least pace is 8 MiB a second | 16, which took a quarter of a core | |
| a plan with nothing to do waits six times as long, and the survey for splits skips idle tenants | 5% of the node that leads the directory | |
| the search for strays asks about 128 replicas at a time | 10 to 16 ms in the task that drives all replicas, every 8 s | |
| the memtable keeps a hint for each index | its search had 2.4% | |

These were not measured apart, except the last: 756 and 743 µs against 813 and 802, for quick builds on the same cores at once. That is more than its share, so part of it is noise.

**Huge pages, again.** jemalloc's own allocator for them (`hpa`) gained 1% in such a run, and took 110 MiB more. `thp:always` with nothing ever given back gained 5%, and took 200 MiB more. Neither is used.

**The measure's clients** took 200 µs a transaction, nearly as much as the servers, and voided every trial at 17,610 tps on four cores. They now speak the protocol in their own task, and take 40 to 100.

## Flushes
**How we knew.** On the shipped build, two of three trials at 27,320 tps failed, with the nodes 70% busy. Each had one bad second, with 138 and 181 late transactions where the others had under 40, and each node wrote 26 MiB more than in a quiet trial: one flush.
The third wrote twice that much more, as for a paced compaction, and passed. A flush takes a core and the whole disk, and on three nodes all flush at once, since they log the same bytes.

| option | |
| --- | --- |
| stagger the nodes' flushes | not built. A leader would always have a quick follower, but its own tenants would still be late |
| RocksDB's rate limiter | not built. It would cap loads too, and pauses only after a write |
| **show flushes to the filter as well** | built. The C interface cannot ask for that, so the filter is now in `bindings.cc` |

A flush goes at 16 MiB a second, or four times what the store takes in. It runs freely once a second memtable is full, or while a thread waits for it: a copy, an import, a stop.
A replica that has just been installed does not hurry a flush that has begun, so it can wait a few seconds longer for its own.

**What it gains has not been measured.** The one try, with quick builds in turn, was on a saturated machine: the simulated round trip took up to 7 ms, and every trial of the old build was void.
