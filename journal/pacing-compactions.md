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
Pacing, the lower priorities of the store and the plan, and [a thread for the log](../crates/server/node/src/priority.rs) with a short time slice were measured together with
[the store's cheaper reads](cheaper-rows.md), in three runs on a quiet machine, without profile guidance. At 7,680 tps:

| | late, of 115,000 | median, ms | flushes a second |
| --- | --- | --- | --- |
| before | 1,201, 800, 8,404 | 7.6, 7.1, 10.2 | 361, 355, 337 |
| after | 651, 4,819, 1,119 | 6.4, 10.0, 6.9 | 412, 374, 399 |

**The tail did not measurably improve.** That is what sent us looking for the other causes. The log does turn round a tenth faster. The last three rows of the first table came
afterwards, and were not measured apart from the rest of that batch: see [the measure](larkspur-measure.md).

## Seen, and left
- Every change of a tenant's record has each node flush its store within five seconds, so an autopilot that keeps moving leaders causes small flushes and more compactions.
- On a machine that others were using too, the autopilot took a node for slow and moved 2,500 leaders off it.
