# Fair shares: rations and turns

**Problem.** A node ran whatever was ready, in order. On an idle machine, with three nodes of two cores, one tenant's
sixteen scans took its neighbours' p99 from 14 ms to about a second, a bulk update did the same, and sixteen sorts
took a node of 2 GiB to 5.9 GB. Yet a tenant that declared 200 tps and is alone must keep the whole machine, and a node
does not know its capacity: that depends on the mix, and on the disks of the followers.
[docs/shares.md](../docs/shares.md) has the rules, and [benchmark-runs.md](benchmark-runs.md) all the runs.

## Rations
Considered, and not built:
- *A bucket at the declared rate.* It lends nothing.
- *A weighted fair queue before the executor.* The queues that hurt are elsewhere: in the threads' run queue, on the
  gateway's node, in a follower's log. A queue of ours would stay empty unless it knew how much to let through.
- *A window on transactions in flight.* It clocks itself, but a transaction that waits for a lock or for its client holds a place.
- *Each tenant's own latency as the signal.* That is the limit itself, but anyone with a slow query could then have
  everybody else rationed.

**Choice.** One number for each strained node: the greatest multiple of its declared rate that any tenant gets. That is
weighted max-min fairness with no per-tenant controller. It binds the greediest first, so a tenant that writes three times
the log that its rate buys is not touched until a flood has come down to three times. Nodes tell each other only when they
cut, and the ration grows back by a formula. So a follower or a gateway can slow a tenant that is led elsewhere, and a lost
message or a dead node leaves no state. Without a ration, a transaction pays a map lookup and an atomic add, and each poll
two readings of the clock.

## Turns
A ration cannot stop scans: 1,000 declared tps are five cores' worth. So long statements also queue for fewer places than
there are threads. Threads of low priority were the rival, and were not built: they would use cores that `--node-cores`
does not allow, hold the leader's mutex while preempted, and mean nothing to the simulator.

## Memory
Nothing can be taken back from a sort, so a tenant may hold three times what is left free, the rule that switches use for
their buffers. A fixed share would be tiny with thousands of tenants. Among one tenant's sorts the smaller fail first, or
sixteen would each hold a sixteenth and none would end.

## What went wrong on the way
Worst p99 in ms, 10 s each, on a shared machine at a load of 80 to 110, where the order tenant had 43 to 62 with no offender.

| version | flood: orders, flood's tps | sort: offender's own p99 | bulk update: offender's own p99 |
| --- | --- | --- | --- |
| shares off | 109, 8,600 | | |
| 1. one bucket for beginnings and CPU, with a floor beside it | 49, 2,300 | 2,372 | 481 |
| 2. long work has a bucket of its own (quieter cores, data on tmpfs) | 49, 7,200 | 1,458 | 1,442 |
| 3. as below (idle machine, three runs of 20 s) | 50 to 60, 4,600 to 5,100 | 12 to 16 | 21 to 24 |

- **The offender starved itself.** Its small transactions stood in line behind its own scans, then behind sorts that
  were refused memory and retried every 50 ms, then behind the log that its bulk update owed. Now an overrun is paid
  afterwards, a refused sort pauses for a second, and beginnings may owe 3 MiB of log while long statements may owe none.
- **A credit of 2 ms was too small.** TPC-C at 80% of its rate showed an appetite of 1.1 to 1.7 on a slow machine, and would
  have been rationed with the flood. It is 5 ms.
- **Strain was declared too late for orders.** At a thread wait of 0.4 ms and commits of 15 ms, the order tenant had 61 and 55 ms
  beside the flood. At 0.2 and 10 it had 40 and 39, in alternating runs, and the flood got 6,600 and 4,100 tps for 5,200 and 5,400.
  The second build also had 25 minutes of other commits in it.
- **Yielding did not yield.** A task that wakes itself keeps tokio's thread from its sockets for 61 turns. `Env::wake_later`.
- **Turns deadlocked** on calls to the same node; see [bugs/early.md](bugs/early.md).
- **A wrong guess:** that a flood would be the worst neighbour. Its 256 connections bound the queue that it makes, and small
  tenants stayed at 25 ms or less with no protection. Nor did a storm of logins hurt. Long statements did.
- **Another:** that compaction was what a bulk update's neighbours waited for. With the store's threads at a lower priority the order
  tenant had 33 to 38 ms in eight runs, and without 30 to 46 in four. That is too little to risk a stalled store for.

**The price.** Beside neighbours, an offender's long work is much slower: its 16 scans, or 8 bulk updates, all ended within
20 s before, and none did after. Later speed work brought that to 16 and 4 in 30 s. A flood gets half of what it took, which is five times its rate. A strain with some other cause, such as a noisy
machine, rations gluttons to no purpose.
