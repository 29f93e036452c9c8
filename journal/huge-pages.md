# Huge pages, while a node is busy

**Problem.** The main job's profile is mostly misses of the cache and the TLB. Huge pages had gained 4 to 11% in [three](prefetching.md) [earlier](guiding-the-build.md)
[trials](pacing-compactions.md), and were left each time: faulting one in stalls a worker, and memory was never given back. Four nodes for 40,000 tps need 15 to 20% less processor time.
**That is not reached.** This and [larger batches](batching-by-load.md#again-across-a-network) took about 4% off a quick build.

**Setting.** `rookery-bench fleet larkspur --part rate` with 1,500 to 3,000 tenants and 400 to 1,500 MiB of products, at about 14,000 tps, on twelve cores of a virtual machine whose others were busy.
One binary cost from 140 to 262 µs within six minutes. So each of a cluster's three nodes got a variant of its own, and we compared their workers' samples in user code *for each sample in the kernel's
network code*, which the heap does not touch. Like nodes differ by up to 5% in that ratio. User code is three quarters of the workers' time.

## Options
| shipped build, unless it says otherwise | the ratio | a plain node's, at the same time | memory |
| --- | --- | --- | --- |
| freed pages are never given back | 8.93, 8.72 | 8.98, 8.67 | |
| and all of the heap is collapsed, from outside | 7.82, 8.01 | 9.07, 8.97 | 230 to 280 MiB more |
| jemalloc's `hpa` with `hpa_hugify_sync`, at 60% full, two arenas and `metadata_thp` | 8.11, 8.02, 8.26, 7.91 | 8.98, 8.67, 9.07, 8.97 | 50 to 110 more |
| one arena, and `metadata_thp` | 8.49, 7.81, 8.54 | 8.14, 7.94, 8.77 | |
| the program's text on huge pages | 7.86, 8.24, 8.61 | 8.14, 7.94, 8.77 | 25 to 40 more |
| **a thread collapses what is half in memory** (quick build, after the first 10 s) | 13.14, 11.50, 12.09 | 14.1, 12.7, 12.95 | 40 to 100 more |

`hpa` gains as much with no code, though an earlier trial of it gave 1%. But it is chosen before `main`, so every node would have it, however small. And the limit on memory counts on having
freed pages back at once, which by our understanding `hpa` does at its own pace. We did not try that.

An arena whose pages are faulted in ahead was weighed on paper. Whatever was allocated before the load began would stay on small pages, and after any giving back it would need collapsing anyway.

## Choice
The last row (`node/src/memory/huge_pages.rs`). Nothing changes for a node that is small, quiet, or short of memory, but for a thread that looks once a second on the larger ones.

A collapse holds up whoever touches those 2 MiB. Here its median was 7.4 to 8.1 ms, and 16 in a bad spell, presumably because the host must first supply the memory. So the thread first touches a
huge page of its own and frees it, which the kernel is likely to hand out next. The median was then 1.7 ms, and 3.1 in that spell. With its pauses it collapses 100 to 200 MiB in ten seconds.

Two standing clusters of quick builds, in turn, for 8 s each at about 15,000 tps. The later one also batches sooner.

| | before | after |
| --- | --- | --- |
| µs for a transaction | 266, 248, 255, 245, 244, 257 | 247, 245, 250, 229, 240, 240 |
| the worst tenant's p99, ms | 37, 42, 33, 29, 33, 51 | 42, 34, 31, 51, 36, 40 |
| each node's memory at the end, MiB | 504, 471, 500 | 539, 547, 546, of which about 430 in huge pages |
| 40 s later | 436, 422, 452 | 434, 438, 460, and none |

A quick build runs more instructions, so misses are less of its cost. The thread was not measured in a profile-guided build, nor was the highest rate.

## Wrong guesses
- **That collapsing is enough.** With freed pages going back after a second, half of the huge pages were split again within a minute.
- **That shortening jemalloc's decay returns what it has kept.** By its source, its thread sleeps on for as long as it had meant to. So the node also purges.
- **That the allocator would give back what a collapse fills in.** It does not know that it has those pages. Splitting a huge page frees its pages of zeros, on a recent kernel.

## Also tried, and removed
*Each tenant numbers its own lanes* (4fbc2b92), so that a partition has two or three outcome rows and not thirty, and they stay in the cache. It cost 0.3% more (±0.5) when switched every 80 ms,
and 4.02 cores against 3.99 when switched every 12 s.

## What is left
Of the shipped build's samples, with 3,000 tenants: the kernel 22%, RocksDB 16 and the cache of rows 4, Raft and its log 9, the allocator and prefetching 8, and SQL 4. No function has over about 3%.
Rust's own allocations take 2%, so going from 32 for a read to 10 could save about one. That and a separate path for lone reads were not built.

In one trial of three minutes, the last 40 s cost a quarter more, and had nearly all of its late transactions. The bytes written suggest a compaction, but no profile was running.

## The program's code, again
On an Intel machine, a busy node's samples fell on about a thousand pages of code. A preloaded library put a copy of the code on huge and on small pages in turn, every second, and the huge ones took about 5% less processor time.
So we linked the program with its segments aligned to 2 MiB, and had a busy node collapse the file's own pages (the commit "Put a busy node's code on huge pages").

**It was removed.** Mapped huge and small in turn, every 0.4 s, the cores were 74.0 and 72.9% busy in one trial, 82.9 and 84.2 in another, and 83.8 and 83.5 in a third, each ±1. A task took 1 to 3% less. That does not pay for 40 MB and more unsafe code.
The first trial probably compared with scattered pages, whereas the kernel's cache already holds the file in large pieces. Keeping hot functions together (`-z keep-text-section-prefix`) left the number of pages as it was.
