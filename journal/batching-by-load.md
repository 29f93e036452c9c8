# Batching by load

**Problem.** A payment woke 18 threads. Throwaway patches (a nap of 1 ms between rounds, rounds of 2 ms, applying in place and a slower watch) had taken 32% off the main job's
processor time. But the nap took a transaction of 27 exchanges from 5.5 ms to 47, and what counts is the highest rate at which every tenant keeps its p99.

**Setting.** Quick builds. Three nodes of two pinned cores, loopback, a 2 ms flush, no client TLS. 240 tenants, 30 of which have four fifths of the traffic, with clients at their leaders.
The *mix* is three fifths lone reads and two fifths payments of four exchanges. The client checks errors and row counts, and not values. The machine was busy with builds, at a load average
of 25 to 80 on 32 cores, and **one version's peak ranged from 10,000 to 28,000 tps**. So versions took turns in slices of about half a second, in random order. Figures are medians, with quartiles
in brackets. Context switches are the steadiest. A difference of under a tenth in time says little, and the tails say nothing. Such slices hold almost no compaction.

## Each way by itself
As switches in one running cluster (61ad1caf, removed by the next commit), at any load. Nine slices each. CPU is µs for a transaction, over all three nodes.

| mix | 15,000 tps: CPU | switches | 400 clients: CPU | switches |
| --- | --- | --- | --- | --- |
| none | 323 (289-334) | 0.91 | 271 (219-307) | 0.59 |
| A. no look at the sockets for 2 ms, while tasks remain | 314 (289-318) | 0.85 | 253 (220-311) | 0.57 |
| **B. A, and no call for help for 1 ms** | 291 (263-306) | 0.66 | 253 (198-309) | 0.60 |
| B, and a nap until 1 ms after the last look | 293 (274-308) | 0.71 | 246 (223-299) | 0.51 |
| **C. apply in place** | 276 (270-314) | 0.63 | 237 (193-308) | 0.45 |
| the watch every 10 ms | 297 (277-324) | 0.74 | 233 (197-370) | 0.39 |
| 1,000 envelopes a second, not 4,000 | 304 (286-327) | 0.76 | 232 (223-301) | 0.54 |
| the host's task yields once before it takes its events | 319 (279-331) | 0.78 | 239 (207-284) | 0.53 |

## Choice
**B, by load** (`node/src/threads/batching.rs`). Nothing changes until ordinary tasks take 70% of the workers' time, and the delays are whole at 80%. Deferred tasks do not count, and a long poll counts as 0.6 ms.
Rounds still last 300 µs, and only the look and the call are put off. So the watch and the watchdog see a heavy task as soon as before. Putting off the look leaves no core idle. Putting off
the call does, so that stops for 10 ms after a login, the start of a wait for a lock, or an exchange of a transaction that has had six. What those three hints gain was not measured apart.

**C, at any load** (`Job::try_run`). It is for up to 8 KiB of entries that only fill a batch. The write is made with `no_slowdown`, and only if no other writer has the store. Otherwise the job goes to a thread as before.
The host gets the same event either way, so locks are still freed after the view has their commit. The row cache is changed before RocksDB is, so a refused write must take its keys out of the cache again.
The simulator's store refuses every such write, so only real processes run this path.

Separate clusters in turn, with batching from 60% and not yet 70%:

| | before | C | C and B |
| --- | --- | --- | --- |
| mix, 400 clients, 16 slices: tps | 16,820 (15,850-18,220) | 17,430 (15,290-18,690) | 18,950 (16,940-20,360) |
| its CPU; switches | 315; 0.80 | 306; 0.66 | 285; 0.58 |
| mix at 15,000 tps, 12 slices: CPU; switches | 341; 0.95 | 330; 0.83 | 309; 0.67 |
| its median, ms | 18 (10-41) | 15 (9-33) | 25 (9-59) |
| mix at 2,700 tps, 5 slices: CPU; switches | 833; 5.2 | 857; 5.1 | 798; 4.9 |
| payments at 5,000 tps, about half the peak, 6 slices: median, ms | 10.6 | 15.7 | 14.9 |
| the same again, the 8 of 16 slices in which others used the cores least | 9.1 (8.8-9.6) | 9.4 (8.3-9.8) | 10.0 (8.5-12.2) |
| 40 exchanges at 900 tps, about half the peak, 6 of 12 likewise | 17.2 | 16.9 | 16.7 |

B without C, in 12 slices, took the peak from 16,400 to 17,410 tps, and left the CPU at 15,000 tps as it was. At half the peak of payments the workers were 62% busy, and the median rose by a tenth. That is why the threshold is 70%.

As it landed, from the half of the slices in which others used the cores least:

| | slices kept | before | after |
| --- | --- | --- | --- |
| mix, 400 clients: tps; CPU; switches | 5 | 16,190 (16,030-18,170); 346; 0.79 | 17,340 (16,160-18,700); 324; 0.66 |
| payments at 5,000 tps: median and p99, ms; switches | 5 | 9.9; 27 (18-29); 3.2 | 10.1; 37 (27-57); 1.9 |
| 40 exchanges beside 18 scans at full speed: median and p99, ms | 7 | 24.2; 48 | 24.7; 40 |
| mix at 1,000 tps beside them | 3 | 4.2; 19 | 4.7; 19 |

`scripts/neighbours` ran for 10 s at a time, in turn, and **settled nothing**: the earlier build was itself over the limit in every run. It must be repeated on a quiet machine.

| | worst small neighbour's p99, ms: before | after | the TPC-C neighbour's median: before | after |
| --- | --- | --- | --- | --- |
| `scanning` | 35, 33, 33 | 34, 33, 34 | 68, 64, 232 | 274, 69, 311 |
| `flooding` | 39 | 37 | 1,422 | 87 |

It was repeated for `scanning` with release builds of 686a2d9a and of the whole batch, for 25 s each, three clusters at a time on eight cores each, with little else running.
The worst steady neighbour's p99 was 25, 24 and 20 ms before, and 27, 22 and 22 after. The TPC-C neighbour's median was 88, 93 and 80 ms before, and 49, 51 and 43 after, and its p99
292, 437 and 255 against 288, 196 and 180. So nothing is worse, and **at a round trip of 1 ms both builds take that neighbour far past the limit.**

What this change alone does to the highest rate within the limit was not measured.

## What failed
- **We expected naps to raise the peak.** They cannot do much: a saturated node never rests, and batches by itself. With no change at all, a transaction cost 643 µs at 5,000 tps, 401 at 10,000 and 261 at the peak.
  Most of the 32% was that same gain, had at a lower rate. On top of B, naps showed no gain, so there are none.
- **Calling for help later still.** After 2 ms, 300 clients got 18,000 to 20,500 tps, and after 5 ms 13,200 to 15,700, where they had got 13,700, 23,500 and 24,600. The second core stood idle.
- **A slower watch** does save a fifth to a third of the switches. But it is what notices a heavy statement, so neighbours would wait ten times as long. A timer that workers keep pushing back would
  cost more system calls than the watch does, by our count, and was not built.
- **Fewer envelopes, and a host that yields,** gained too little to tell from the noise. Envelopes hardly wait on loopback, so the first deserves a trial across a network.

## What is left
At 18,000 tps the kernel had 22% of a node's samples, and `memmove` alone 6%. The rest of the cost is in the path of a statement, and not in wakings.

## Again, across a network
The measure's nodes miss the limit at 74 to 85% busy. The threshold counts only the workers' tasks, so by then batching had hardly begun. We switched each way on and off every 80 ms (4fbc2b92), in
`rookery-bench fleet larkspur` with 2,000 tenants at 13,800 tps, on a quick build whose nodes were about 70% busy. There were 907 slots, and the standard error is 0.5%.

| | processor time | TCP segments | |
| --- | --- | --- | --- |
| B whole, whatever the load | -8.6% | -1.5% | it now grows from 62% and is whole at 70% |
| an envelope every 750 µs, not 250 | -3.3% | -5.9% | kept, and grows with B |
| writes of the log 4 ms apart, when six replicas share them | -1.4% | | removed: it would add a millisecond to every commit |
| no look for 4 ms, in the slots with B whole | +0.6% | | removed |

Then every 2 s for three minutes at 16,770 tps, to see the tail. These are about 30 slots each.

| | cores used, of six | late transactions in a second: quartiles |
| --- | --- | --- |
| as it was | 4.29 | 0, 1, 17 |
| B whole | 3.92 | 0, 3, 68 |
| and fewer envelopes | 3.81 | 1, 3, 21 |

**So it saves processor time, and the tail is no better.** It is not shown to raise the highest rate on one machine. It should count for more where the network's own work competes for the cores.
It starts no lower than 62%, which was half the peak of payments above. The medians at half the peak were not measured again.

## Spending idle time
**Problem.** A settled fleet mostly waited: a payment took 16 to 27 ms with a third of the cores idle. We timed each queue in a guided build with switches. On seven nodes at 52,000 tps, which were 74% busy:

| a wait, µs | | how often a payment has it |
| --- | --- | --- |
| a session for its turn, once a look has found it | 870 | 4 |
| a crossing's wire, looks and links, without the outboxes | 1,940, where the wire takes 1,070 | 3 |
| the same with the outboxes, by the client's clock | about 3,000 | |
| the answered session for its turn | 170 | 3 |
| a write of the log | 2,610, of which the flush is 2,000 | 1, and part of the one before |

The node was batching as hard as it could, since that was whole at a load of 70%. And an envelope's wait of 250 µs is ended by the next event or by a timer, whose grain is a millisecond. A quiet node takes 13.5 ms, and that is the floor of this design in the measure.

**Trials in turn showed little,** since the machine's speed changed by a third between them. So the switches were drawn by the wall clock, on all nodes at once, every 0.4 s, and each node timed its own payments from BEGIN's answer to COMMIT's.
These are medians of ten or eleven slots, on five nodes at 34,000 tps. Each row adds to the one above.

| | a payment, ms | cores busy, % | a session's wait, µs | envelopes a second |
| --- | --- | --- | --- | --- |
| before | 20.2 (±0.5) | 75 (±1) | 625 | 3,700 |
| **a call for help is never put off** | 18.6 (±0.4) | 77 | 478 | 3,600 |
| **envelopes wait only from a load of 85%,** and for 500 µs at most | 16.9 (±0.3) | 81 | 521 | 10,500 |
| **[the express lane](logins-in-a-busy-node.md)** | 16.4 (±0.2) | 81 | 473 | 10,600 |
| **help is called at once if a look finds more than a round's work** | 15.6 (±0.2) | 81 | 395 | 11,300 |

The last was measured with a fixed eight tasks. As built, it goes by what the worker's tasks have lately taken, which came to the same there.

**It costs 7% more processor time** at that load, for three times the packets. A node that fills up takes most of that back. At 38,000 tps, with the cores 91 to 94% busy, a payment took 34.2 ms (±1.1) before and 30.2 (±1.9) after.
Where packets cost more than here, nodes will reach the load at which envelopes wait sooner. That was not measured.

**On three nodes no gain shows, and the cost does.** The shipped builds of 56dbfc4f and fad87545 ran in turn, twice, on eleven cores of a machine that was doing other work: `--part rate`, 3,000 tenants, 1 GiB, trials of 8 s, seeds 1601 and 1602.

| tps | µs: before | after | the pool's p99, ms: before | after |
| --- | --- | --- | --- | --- |
| 15,210 | 217, 189 | 231, 211 | 22, 21 | 23, 20 |
| 17,610 | 204, 170 | 225, 199 | 24, 20 | 25, 22 |
| 21,410 | 202, 213 | 231, 173 | 31, 41 (3 tenants over) | 54 (58 over), 23 |

Five pairs of six took 6 to 17% more processor time, and each build failed the highest rate once. With two peers an envelope seldom waited before. The highest rate was not sought again.

| also tried, in the same way | | |
| --- | --- | --- |
| envelopes never wait | 30.9 ms against 30.2, on full nodes | the wait is kept for them, and for dearer networks |
| they wait from a load of 75% | 30.8 against 30.2 | |
| a look every 0.4 ms, or after every round | 34.2 against 30.2; 38.8 against 36.7, on full nodes | the delay stays |
| urgent tasks after every round, without a look | 41.3 against 36.7 | |
| rounds of 200 µs; an idle worker always watches the sockets | 36.4; 35.8, against 36.7 | too little to tell |
| all partitions prefer the same followers for their confirmations | 17.8 against 18.4 (±0.7), and no fewer envelopes | |
| no prefetching of a task, or of a session's blocks | a task takes 3 to 9% longer | it still pays |
| spinning for 300 µs before resting | 16.0 ms by the client, in one trial on three nodes, the best that we saw | no core is ever idle, so the autopilot could not tell a full node |

**What stands in the way** is processor time. On that machine a transaction takes 190 to 240 µs, and two cores have 233 for each of 8,600 a second. The profile is flat: the statement's own work has 24% (the store's reads 9),
the replicas' host 11, applying commits 9, sending 6, prefetching 6, the log 4, receiving 3 and the links 3. The check of a login that each request now has does not show, though it may be inlined. A step at its own leader is not encoded, so it has neither that check's 20 bytes nor its allocation.
The third crossing, for the serial id, [cannot go without a lease](fewer-trips.md#insert--returning-id).
