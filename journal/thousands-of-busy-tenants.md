# One load over thousands of tenants

**Problem.** The same commits, scattered over 9,000 tenants, should keep 85% of one tenant's throughput. `rookery-bench scatter`
gave 70%, and a commit cost 414 µs of processor time against 251. **The aim is missed**; [benchmark-runs.md](benchmark-runs.md)
has the final figures. Those here are single runs on an idle virtual machine: six cores for three nodes, two for 128 clients, a 2 ms flush.

**Where it goes.** The two profiles were subtracted, symbol by symbol. No function accounts for more than 16 µs of the 200.

| more for each commit, µs | why |
| --- | --- |
| 50, the kernel | 9,000 cold sockets, page faults, and more threads woken, since three nodes lead where one did |
| 27, RocksDB | each commit writes its replica's state as well, three times, and neighbours in a batch are far apart in the memtable |
| 24, Raft, its log and the host | an append, a record and an answer for each commit, where 128 clients shared them |
| 12, SQL | the same code, on plans that have left the processor's caches |
| the rest | the same everywhere else: allocator, locks, traces, sessions |

One tenant behind 9,000 connections already costs 270 µs against 245.

**Attempts.**

1. *Fewer messages and polls.* A leader told its followers of a commit at the next tick, which cost four messages and three more
   passes through Raft for a commit that came alone. Now a busy replica *dozes*: it is not ticked, and followers learn of a commit with the next
   entry, or after two seconds (`Replica::may_doze`). With it went a message to the host each second from every leader, and a look at every tenant's share
   twenty times a second. Plans are kept longer for a tenant that keeps coming back, and the host's maps are hashed. The share went from 67% to 70%, which is
   within what runs differ by. It is kept for the messages that it spares the host, which is one task; no gain in throughput has been shown.
2. *Huge pages,* since most of the cost is cold memory (`MALLOC_CONF=thp:always`). 64%, and nothing for one tenant either. Not kept.
3. *Fewer traces.* Each node has a budget for sampling, so three leaders sample three times as much, each time into a cold buffer.
   Charging such a sample six times as much (e2deef0) gave 12,714, 13,180 and 13,537 tps, against 12,849, 13,055 and 13,271. It was removed.

**What would be needed.** A commit that shares nothing with its neighbours pays for its own entry, state and cold plan. Small tenants could share a
Raft group and, where their schemas are alike, their plans. That gives up moving a tenant by moving its replicas, so it was not tried.
