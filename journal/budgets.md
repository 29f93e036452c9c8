# Budgets: charging a tenant by construction

**Problem.** Memory was counted where a feature remembered to count it, and a statement paused where a loop remembered to. Planning
did neither. One statement froze a node for 58 s, another took it to 3 GiB and was then sent to the next leader. R14 asks for a design
that a new feature cannot forget. [docs/shares.md](../docs/shares.md) has the rules that came of it.

## Counting
Two were built.

1. *jemalloc's counters for each thread,* read around every poll and at checkpoints (b33011c, removed in 4feecef). No allocation
   costs more, and the C parser is seen. But a block is credited to whoever frees it. A log entry is allocated by a transaction and freed
   by the log, so `pgbench -i -s 20` on nodes of 256 MiB failed with 53200. By the same token a scan frees pages that a disk thread
   allocated, and could hide as much. Every such hand-over would have to be declared, which is the old design again.
2. *A header on each block that names its budget.* It is exact whoever frees the block, and whatever is kept between statements stays
   charged with no code at all. The same load succeeds. Blocks without an owner have no header, and are told apart by one bit of their address, so
   caches and idle tenants do not grow. What must be declared is the exception: the row cache and traces are `uncharged`. Forgetting that
   overcharges a tenant and endangers nobody. The C parser is charged ahead, by an estimate.

**The cost.** The machine had a load of 60 to 100 and no hardware counters. Builds with thin LTO, before and after:

| a commit | before | counters | headers |
| --- | --- | --- | --- |
| TPC-C, instructions (millions) | 5.09 | 6.07, on another mix | 5.04 |
| pgbench's TPC-B, instructions (thousands) | 609 | 634 | 668 |
| TPC-C at 100 tps on three nodes, CPU (µs), two clusters each | 6,848; 6,965 | | 7,050; 7,293 |

Instructions are callgrind's, for one node's workers and disk threads, over 89 and 300 commits, once each, with the watchdog put to sleep. They
leave out the kernel, followers and compaction, and one `rep movsb` that callgrind counts by the byte. Under it every poll is long, so the throttles' slow
paths ran. The CPU figures are means of ten runs of 10 s, side by side, and single runs differed by 30%. So the cost is between nothing and 4% for TPC-C,
and more for statements as small as pgbench's. **That it is under 3% has not been shown.** It needs an idle machine.

## Stopping
Considered, and not built:
- *A child process with hard limits.* It stops anything, but a statement's locks, view and catalog are here. Only parsing could go there.
- *Unwinding from the allocator* is undefined behaviour. Returning null and panicking in the hook is sound, but needs a nightly compiler, and would
  unwind through the lock table as readily as through the planner.
- *A lane of low-priority threads for heavy tenants.* They would take their leader's mutex, which consensus waits for.
- *More `Result`s.* `Clone` and `Eq` have none, and planning spends its time there.

**Choice.** The allocator and a cancel request only raise a flag. *Checkpoints* test it and unwind, as rust-analyzer's queries do. They lie in a
dozen functions that SQL code cannot avoid, and none in what transactions share. A static that is unwound while it is built would be poisoned
for all, hence `Lazy`. A checkpoint also looks at the stack's depth.

Independently of that, a *watchdog* gives a worker a new thread after 4 ms of CPU in one poll, and lowers the old one's priority. That
replaced `aside_if`, which each slow function had to call. It goes by the thread's own clock, or a busy machine would trigger it.

## What went wrong on the way
The neighbour's p99 in `make siege`, in ms, one run each. It had 10 to 20 when quiet.

| attack | before | permits for each tenant | and for the node |
| --- | --- | --- | --- |
| `catalog.of_many_tenants` | 9,142 | 5,771 | 71 |
| `cpu.regular_expression_of_many_tenants` | | 550 | 88 |
| `cpu.endless_series_of_many_tenants` | 318 | 130 | 236 |

- **Polls just too short for the watchdog** were the worst. Eight tenants, each within its own throttle, held both workers for good.
- **The last row is not cured.** It is probably the start: 64 statements each get 4 ms before they count as long.
- **A checkpoint was missing twice:** in reading an array, which took a node to 1,193 MiB, and in walking the catalog, which ignored a cancel
  request for 15 s. So stopping is not quite by construction. A test now tries every function and input format on a budget of one byte.
- **A session runs its step on its own task** when the leader is local, so it can see neither its timer nor a cancel request while that overruns.
  The watchdog passes both on.
- **For a while the watchdog replaced any thread.** A node whose own tasks were stuck then kept its links, and `a_paused_node_loses_its_link_and_gets_a_new_one` failed.
- **The backstop raced the refusal,** and evicted what was about to fail by itself. It now has a running statement refused instead.
- **Capacity is what is charged,** not what is touched. A 100 MB value in a doubling buffer counted for 200, so large buffers are sized at once.
- **100 sessions of one regular expression** hurt nobody, but took 11 s to cancel. Long searches now run on the automaton that goes a byte at a time.

## The cost on an idle machine: about 4%, where 3% was wanted
Comparing with e1f23b6 mixes in all that was built meanwhile. So the same commit was also built *without*: plain jemalloc, and no budgets, checkpoints,
throttles, watchdog, backstop, statement statistics or activity. Six clusters ran side by side on four cores each, and changed cores every 10 s
(`rookery-bench tpcc run --rate 600 --clients 24 --pids ...`, 8 warehouses, a 2 ms flush). Server CPU for a commit, in µs:

| | e1f23b6 | without | with | with, over without |
| --- | --- | --- | --- | --- |
| 819d9f9 and the [siege's cures](siege.md), 12 rounds | 3,725 | 3,962 | 4,201 | 6.0% |
| the same, but for the round in which most clusters were far dearer | 3,664 | 3,876 | 4,012 | 3.5% |
| the same builds, 6 rounds | 3,868 | 4,025 | 4,103 | 1.9% |
| the same builds, 32 clients flat out, 6 uneven rounds | 3,196 | 3,516 | 3,839 | 9.2% |
| 7475656 before its last rebase, 12 rounds | | 3,785 | 3,991 | 5.4% |
| the same, but for that round | | 3,657 | 3,805 | 4.0% |

That round is always the fourth, so it is probably the store's first flush. Two attempts made no difference that could be measured: listing a step for
cancellation only once it waits, which all rows have, and not inlining the allocator, which the last two have. A profile has no peak. Statement
statistics are 0.4%, three cache misses each. The scheduler's locks and clocks are about 0.4%, timing sessions' polls 0.5%, the allocator 0.4% and the backstop
0.2%. The rest may be the header, which puts every block of 16, 32 or 64 bytes in the next size class. Taking the owner from the address, with an arena for
each tenant, has not been tried.
