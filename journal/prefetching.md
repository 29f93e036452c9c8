# Prefetching, and measuring by switches that flip in time

**Problem.** The shipped build's profile on the main job was flat by function, but not by instruction. The first load from each block of a connection (its task, three nested boxes,
each half of TLS, its status, its settings) had 0.2 to 0.5% of all samples, which is a miss of about 300 ns at nearly every poll. A node has some hundreds of connections, and each is
idle for 30 ms between transactions. Together these loads were about an eighth of the profile. The machine has no hardware counters, so we timed chains of pointers on it:

| a load from | ns |
| --- | --- |
| 2,000 lines on as many pages | 8 |
| 50,000 lines on as many pages | 302; 83 on huge pages |
| a line that another core has just written | 75 to 340, mostly 240 |

**Setting.** `rookery-bench fleet larkspur --part rate` with 1,000 tenants and 200 MiB of products, at 15,000 to 16,000 tps. Quick builds, on twelve cores of a machine whose others were compiling.
One binary cost 190, 235 and 276 µs in three runs, so runs in turn could show nothing. Instead each change had a switch, and all switches were drawn anew every 25 ms (70b4cf57).
`perf` sampled the nodes and counted their sends, and we regressed the logarithm of samples per send on the switches, over 2,000 to 3,000 slots. The standard error is 0.5 to 0.8%
by that model, but two runs differed by up to 3%. The nodes were 70 to 95% busy. **None of this was measured on the profile-guided build,** in which misses are a larger share.

## What each gained by itself
| | processor time | |
| --- | --- | --- |
| **a session's blocks are prefetched before each poll,** and a statement's at its Bind | -3.5% | kept |
| **a task's future is prefetched before each poll** | 0.0, -2.0% | kept |
| **a plan's blocks are prefetched when it is found** | -2.4% | kept |
| an open transaction is prefetched when it is taken up, and after its commit | -2.8, +0.1% | kept |
| the replicas that a batch of events or messages names are prefetched | -1.1% | kept |
| a step's future is prefetched | +0.9% | removed: little of it is touched |
| the leader and its state are prefetched | -0.5, 0.0% | removed: busy tenants' are warm |
| a task goes back to the worker that last ran it, if that is awake | +0.8% | removed |
| or to one that its tenant chooses | 0.8% less than that | removed |
| **traces are sampled by need** | -2.0% | kept |
| **a quiet predictor records one transaction in 16** | -2.3% | kept |
| **small blocks are resized by moving them,** since jemalloc's `rallocx` looks the size up | -2.5% | kept |
| **the watch looks every 3 ms** while it finds nothing | -2.2% | kept; measured at a fixed 3 ms |
| a first wait for a confirmation neither lists its step nor polls its client | -0.7% | kept |

The list of a session's blocks is made by hand. TLS keeps its keys in boxes that nobody else can name, and a plan is a tree of some forty blocks. For those the allocator *records* what a handshake or
the planner has left behind (`budget/src/prefetch.rs`). Prefetching itself now takes about 3% of the profile, probably in walks of the page tables.

These had no switch. Each has its share of the profile before it was changed.

| | |
| --- | --- |
| a connection's task is two blocks, not four | 0.7% |
| a session joins the timer for its login once for each firing, not for each step | 0.4% |
| a worker's cache in jemalloc holds more blocks | 1.1%, of which 0.7% remains |
| a session copies its tenant's record only when that may have changed. With 9,000 tenants, some other one always had | 0.2%, and twenty allocations each time |
| a lone read takes its leader's mutex five times, not seven, wakes nobody under it, and is not listed for `pg_locks` | with eight workers on one tenant, 8% went on that mutex and 0.9% on the list |

**What sampling costs.** A tenant that makes a third of its node's calls is traced as before. The others share a twentieth of that budget, so one that an operator splits on a crowded node has a thinner trace for the same time.
The predictor still records everything after a new statement or an abort.

## All together
Two quick builds in turn, at a load average near 90. The later one also keeps workers on separate cores, and has a cheaper store. The switches' gains add up to about 17%, and **these runs show less.**

| | before | after |
| --- | --- | --- |
| main job at 13,140 tps, µs. Every trial failed, and four were void | 355, 385, 386 | 337, 337, 340 |
| the same a few minutes earlier, when both collapsed | 343, 446, 569 | 301, 529, 446 |
| lone reads, 128 clients at one leader, 3 s, thousands a second | 18.7, 25.6, 20.1, 30.1 | 28.2, 22.7, 37.1, 24.7 |
| simple-update likewise | 5.0, 5.7, 4.0, 3.4 | 5.3, 5.0, 3.9, 6.4 |
| median of 4 exchanges at a tenth of the peak; at half, ms | 5.6, 4.9, 5.1; 7.9, 6.8, 6.5 | 5.1, 4.9, 5.5; 7.0, 6.6, 6.3 |
| of 40 exchanges | 19.1, 15.1, 17.3; 14.8, 16.6, 11.7 | 16.8, 19.0, 19.3; 14.3, 13.1, 12.0 |
| the neighbour's p99 in two mixes of the siege, twice, ms | 25, 44, 20, 31 | 19, 22, 26, 23 |
| `scripts/neighbours scanning`: the worst steady p99; the TPC-C neighbour's median, ms | 33, 57; 96, 60 | 54, 35; 1,057, 50 |

The peaks and the last row settle nothing. On cores that it shared with compilers, the later build's neighbour in the siege had 320 and 223 ms.
In one race that was cut short, it had 0.3 of PostgreSQL's lone reads and 0.6 to 0.8 of its simple-update, at 128 clients. The goals of 1.1 and 2 are far off. One tenant's statements on
eight workers write some forty lines that all of them share: the leader's mutex, reference counts and meters.

## Looked at, and not built
- **A connection that keeps to one core.** Besides the two rows above, nodes of one core had a profile of the same shape as nodes of two. The blocks are cold, whichever core had them last.
- **Huge pages for the heap.** With 600 MB faulted in beforehand, two clusters on the same cores cost 324 and 365 µs, in one overloaded run. Without that, two runs of two collapsed:
  this machine takes 4 ms to fault one in, and 5 to 13 ms to collapse one. So it needs a heap that is never given back.
- **Confirming for a pair of nodes.** Rounds take about 1.3% in the hosts of the main job, and all of `multiraft` has 1.2% at the peak of lone reads. They share their packets with appends, which a separate round would not.
- **No outcome row for a commit at its gateway's node.** It is one of a payment's four keys, so perhaps 4%. But a gateway outlives its node's leadership, and its replica may then catch up by a snapshot, which does not say whether
  an entry was committed. R4 would need a replicated record of where each term ended, which moves with merges.
- **A lone read that bypasses the transaction and the executor.** We put it at 5% of the main job. It would be a second copy of every check that a statement passes.
- **Logins.** With 9,000 tenants, the handshakes' own functions have 0.3% and parsing and planning 0.3%.
- **Fewer system calls.** A client's send has 4.7% and its receive 1.8%, nearly all inside TCP, and `epoll_wait` 1.4%.
- **Smaller futures.** A quick build spends 2% copying them at each `await`. The shipped build has none of those copies above 1.1 KB.
