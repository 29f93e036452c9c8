# Where the time goes

## The question
Where does a transaction's time go at Larkspur's full count and rate, 9,000 tenants at 60,000 tps, and what gives way first beyond it?
It needs one machine of 32 cores that does nothing else.

    rookery-bench fleet larkspur --part time --nodes-min 9 --rate 60000 --seconds 20 --seed 11

**This is not the full size in data.** The large tenants hold 3 GiB together, and not 400 GB each; no machine that we have holds that. Nine nodes of two cores are the most that
leave the clients and the network enough. The machine is virtual, and the build is the quick one, without the shipped build's profile and link-time optimisation. Each column is one trial of 20 s.

## The first table: f9d6093e
*The limit* of a request counts only what no design without leases avoids: a read is the client's round trip and one to a follower; a payment is four of the client's, one to a follower before its first answer,
and one with a flush for its commit. A round trip is 1 ms, and a flush 2. The harness adds about 1 ms to every figure: 0.7 before it sends, and a round trip that is nearer 1.2.

| | limit | 9,000 tps | 36,000 | 36,000, another seed | 45,000 | 60,000 | PostgreSQL, 36,000 | PostgreSQL, 45,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| tenants over 50 ms | 0 | 0 | 0 | 212 | all 309 | all 339 | 0 | 207 |
| a read, ms: p50, p90, p99 | 2 | 4.2, 5.5, 7.3 | 6.7, 9.7, 14 | 11, 17, 34 | 462, 1,014, missed | 23, 689, 1,016 | 2.4, 3.1, 5.2 | 2.7, 5.4, 59 |
| a payment | 8 | 16, 18, 21 | 23, 30, 37 | 35, 47, 69 | 422, 1,050, 1,072 | 59, 711, 1,054 | 21, 25, 35 | 26, 46, 129 |
| a tenant that wakes | | 34, 47, 52 | 47, 59, 69 | | 110, 158, 222 | 89, 129, 178 | 57, 90, 137 | 97, 195, 348 |
| **a payment's stages, typical / slowest 1%** | | | | | | | | |
| waiting for a connection | 0 | 0.7 / 1.7 | 0.7 / 2.2 | 0.9 / 27 | 367 / over 655 | 6.7 / over 655 | 0.7 / 1.8 | 0.8 / 118 |
| BEGIN | 1 | 1.4 / 1.8 | 1.5 / 2.5 | 2.2 / 3.8 | 4.6 / 6.3 | 3.1 / 4.0 | 1.6 / 4.1 | 1.9 / 4.8 |
| UPDATE | 2 | 3.6 / 5.6 | 6.0 / 12 | 9.9 / 17 | 19 / 27 | 16 / 21 | 1.7 / 3.9 | 2.0 / 5.1 |
| INSERT | 1 | 3.5 / 6.0 | 5.8 / 11 | 9.9 / 17 | 19 / 26 | 16 / 20 | 1.7 / 4.6 | 2.1 / 9.8 |
| COMMIT | 4 | 6.7 / 8.2 | 8.6 / 13 | | 20 / 26 | 18 / 22 | 15 / 30 | 19 / 60 |
| **the median node's cores, %** | | | | | | | | |
| computing | | 31 | 57 | 64 | 72 | 75 | 41 | 53 |
| in the kernel, mostly sending | | 6 | 11 | 13 | 14 | 14 | 23 | 28 |
| stolen by the host | | 0 | 0 | 1 | 4 | 0 | 0 | 0 |
| waiting | | 62 | 32 | 22 | 10 | 10 | 36 | 20 |
| its disk's flushes, of 500 a second | | 406 | 386 | 348 | 299 | 318 | 367 | 321 |
| **a node's p99, ms: median, worst** | | 20, 21 | 34, 37 | | missed | 983, missed | 29, 36 | 70, 263 |

Setting the fleet up took 59 to 68 s: 23 to create the tenants, 22 to fill the large ones, and the rest for the others and for compactions. Auditing it took 4 to 10. Every answer was right.

## What it says
- **60,000 tps do not fit on nine such nodes, and at this size the quick build has no lead over PostgreSQL.** Both pass 36,000 and fail 45,000.
- **Requests mostly wait, and for a follower.** BEGIN stays at its node, and the other stages cross to a follower. The difference is 2.1 ms at 37% busy, 4.5 at 68%, 7.7 at 77% and 14 at 86%, where the wire takes 1.
  A crossing queues behind sessions at both ends, and a payment has three. So the first thing to change is how nodes coordinate, and not how much they compute.
- **The long tail is the pool.** A pool holds 30 ms of traffic. Once a crossing takes about 8 ms it runs dry, and the slowest requests spend most of their time waiting for a connection, with a fifth of the cores idle.
- **Why the last were last.** In the trial that passed, 127 of the lasting tenants' 161 late transactions were at one node, and one second had 136 of all 246: a stall, whose cause was not traced. A third of all late ones were of tenants that wake, whose login takes 36 ms.
  At 60,000 the nodes that led most (8,000 tps against 5,600) were latest.
- **The processor's work is spread thin.** A transaction takes about 750 µs at 9,000 tps, 340 at 36,000 and 270 at 60,000. At 36,000 a statement's execution is 22% of it (reads of the store 7.5), the task that drives the replicas 17%,
  sessions and their sockets about 20%, links 4% and the log's thread 4%. The largest single function is `memmove`, with 5%.

## Wrong guesses
- *That nine nodes cost more than three, since an envelope is shared by fewer tenants.* Three nodes at the same 4,000 tps each were busier (86%), and failed. Links fell from 10% of the work at 9,000 tps to 4% at 36,000.
- *That one run would do.* The same rate passed with one seed and failed with the next, a few minutes later, when a transaction took 13% more processor time. The second was being profiled.

## The second question
What do serving peers first, the nodes' budgets, the one planner and files of their own change at this size, within the limit and beyond it? It needs the same machine, with the two builds in turn.

## The second table: 81a65fdc, in turn with the build of the first
Quick builds, trials of 15 s. The host stole 3% or more of the median node's time in five of the eight trials at 36,000 tps, and all five failed, for both builds. The other three are here.

| | limit | before, 9,000 tps | after | before, 36,000 | after | after, another seed |
| --- | --- | --- | --- | --- | --- | --- |
| tenants over 50 ms | 0 | 0 | 0 | 2 of 234 | 11 of 215 | 0 of 226 |
| a payment, ms: p50, p90, p99 | 8 | 15, 17, 20 | 14, 16, 20 | 24, 31, 38 | 26, 33, 44 | 26, 32, 40 |
| BEGIN, typical / slowest 1% | 1 | 1.3 / 2.0 | 1.3 / 2.2 | 1.6 / 3.3 | 2.3 / 6.4 | 2.4 / 4.7 |
| UPDATE | 2 | 3.3 / 5.5 | 3.0 / 4.6 | 6.4 / 12 | 6.3 / 12 | 6.6 / 11 |
| INSERT | 1 | 3.2 / 5.8 | 2.9 / 5.3 | 6.3 / 12 | 6.4 / 13 | 6.7 / 11 |
| COMMIT | 4 | 6.2 / 7.5 | 6.1 / 8.2 | 8.7 / 14 | 9.8 / 15 | 10 / 14 |
| the median node waits, % | | 72 | 68 | 32 | 25 | 25 |

**At this size the changes gain no rate.** A crossing is shorter (about 4.1 ms against 4.8), but a transaction takes a tenth more processor time, and sessions wait that much longer for their turn.
43,200 tps failed with the median node 9% idle. The gain that [serving peers first](peers-first.md) showed on three nodes is not seen here. Which change costs the tenth was not separated: that one cost 6% by itself, and the large tenants' files are now compressed with zstd.
Every answer was right in the nine runs that ended.

**What stands in the way** is now the processor: 375 µs a transaction at 36,000 tps, spread thin over the whole path. A payment is still three times its limit there, and nearly twice at a quarter of the rate.
The shipped build, whose layout is guided by a profile, has not been measured at this size.

## The third question
With nine nodes the shipped build fails on a few small tenants, long before its cores are full. Which of the waits that we add on purpose (for envelopes, for looks at the sockets, for help) make those late, and what does each save?
And what rate does the steady part hold beside PostgreSQL? Both need the same machine, with nothing else on its disk.

## The third table
**The shipped build first,** of eef09a58, in three runs with trials of 8 s. It passed 50,000 tps three times, and 60,000 once: the other two had 11 and 1 of 209 tenants over. One trial at 80,000 had only two over.
The quick build failed 40,000 three times. So **a quick build overstates the processor's time by about 1.7,** and the 375 µs above were never the product's. Its profile is flat because nothing is inlined across its units, and its statements run 60 KB deep on the stack.

What fails first in the shipped build is a small tenant. At 30 tps it has two connections, so by arithmetic one request in fifteen waits for another, and two payments of 26 ms are over the limit. So we take it that the payment's time binds, and not the processor's.

**Switches** in one quick build of the commit "Add switches for the waits of a crossing", on one standing fleet, a trial of 8 s each. The machine was slower than the one above, and its host stole over 4% of some node's time in 22 of the 33 trials. Those are left out, and so is the first.

| | tps | µs | a payment: p50, p99 | BEGIN | UPDATE | COMMIT | a tenant that wakes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 21,000 | 478; 433 | 20.7, 31; 18.8, 24 | 1.9; 1.6 | 4.9; 4.4 | 8.3; 7.7 | 42; 33 |
| **no envelope waits,** right after each of those | | 482; 432 | 18.4, 25; 16.2, 44 | 1.9; 1.6 | 4.1; 3.6 | 7.5; 6.8 | 39; 33 |
| that, and no task is deferred | | 468 | 18.0, 24 | 1.8 | 4.1 | 7.4 | 37 |
| that, and no task is urgent | | 470 | 18.0, 25 | 1.6 | 4.0 | 7.6 | 35 |
| as it was | 27,000 | 440 | 21.1, 31 | 2.0 | 5.0 | 8.4 | 40 |
| as it was | 28,000 | 472 | 26.5, 45 | 2.4 | 6.6 | 10.2 | 46 |
| no envelope waits, nor does a call for help | | 486 | 21.9, 42 | 2.4 | 5.1 | 8.6 | 45 |
| no envelope waits, and no batching at all | | 476 | 20.4, 51 | 2.2 | 4.6 | 8.2 | 42 |

- **Envelopes that waited cost a payment 2 to 6 ms, and saved 3% of the processor's time at most.** A node's budget was 4,000 a second, or a third of that when busy. With two peers that is a short wait. With eight, each waited its full 2 ms, at both ends of three crossings.
  An envelope now waits for one interval at most: 0.25 ms, or 0.75 on a busy node. With one or two peers that is nearly the old rate.
- **That rule gains about 1 ms, and no rate that we could show.** It was switched on and off in a later quick build, on a faster host that stole 1% at most. Every trial passed.

  | | a payment's p50: old; new | its p99: old; new | µs: old; new |
  | --- | --- | --- | --- |
  | 28,000 tps, three pairs | 17.4 to 17.9; 16.4 to 16.6 | 22.8 to 23.5; 20.9 to 21.8 | 355 to 367; 352 to 360 |
  | 33,000, one pair | 18.7; 19.2 | 26.5; 32.2 | 339; 378 |

  The last is worse. One node wrote much more in that trial, perhaps for a compaction, but it was not repeated.
- We kept a wait since this network is kind to packets: their receipt is not on the nodes' cores.
- **The tenth that the second table added was not found** by these trials, which differ by as much. Peers first measured 6% by itself. In a profile of three nodes, partitioned filters have 1.6%, and admission's grants and surveys 1.3%.
- **A waking tenant's login takes 27 to 34 ms,** of which by our count 14 are its own round trips, and some are the client's hashing and its check of a P-384 signature. It was not shortened. Such tenants are about 1% of the pool that they are judged in.

**Not built,** with the share of a quick build's profile that each could remove: confirming all partitions of a pair of nodes at once (3%), a commit without its outcome row (3%), and no locks on the catalog (2%).
A prepared statement as a plain call would remove up to 14%, of which the shipped build has already inlined much.

## The fourth table
The shipped build of a00696fe on three nodes, with seed 71 and trials of 10 s. One run each, on 23 cores, while the steady part had the other nine. Every answer was right.

| | passes, tps | busy there, % | µs | fails, tps | what was over |
| --- | --- | --- | --- | --- | --- |
| two cores, 1 ms | 26,020, twice | 58 to 69 | 143 | 27,320, twice in three | one small tenant, in the second of [a flush](pacing-compactions.md#flushes) |
| four cores, 1 ms | 49,060, once | 63 to 65 | 156 | 59,640, four times, of which three were void | 9 of 251 tenants |
| two cores, 3 ms | 14,490, once | 48 to 55 | 209 | 15,210, once in two; 16,770 | one to four tenants, by under 4 ms |
| PostgreSQL, 3 ms | 14,490, once | 67 to 71 | 284 | 15,210, twice | one small tenant |

- **Four cores carry 1.9 times what two do,** so the one task that drives all replicas does not bind there, and it was not divided.
- **At 3 ms round trips bind, and not the processor.** A small tenant has two connections, and a payment that waits for another takes 14 round trips. No saving of processor time would change that row.
- A waking tenant's median is 17 ms at 1 ms. At 3 ms it is 29 on both sides, and a quarter to a third of their transactions are late. The login was not shortened.

**The fewest nodes for 40,000 tps** were not sought again. An earlier build took five with seed 1, and PostgreSQL eight. Both were marginal, and both were over the limit after losing the busiest.

## The fifth question
At Larkspur's full count, under a load that rises from 40,000 to 72,000 tps, 0.3.0 misses where 0.2.0 did not. Is it the autopilot, and what is left without it?

    printf '%s\n' 40000 40000 50000 60000 72000 >rates
    rookery-bench fleet larkspur --side rookery --part time --nodes-min 9 --rates-from rates --seconds 15 --seed 8501

## The fifth table: 56dbfc4f
The shipped build, on an otherwise idle virtual machine with 32 Xeon cores of 2.8 GHz. It is slower than the fourth table's: a transaction takes 230 to 310 µs, and not 143. One run with the autopilot on, and one with it off. The first trial only warms up.

| | limit | off, 40,000 tps | off, 50,000 | on, 40,000 | on, 50,000 | on, 60,000 | on, 72,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tenants over 50 ms | 0 | 0 of 230 | 100 of 267 | 36 of 230 | 65 of 267 | 113 of 293 | 315 of 320 |
| a read, ms: p50, p90, p99 | 2 | 4.6, 6.3, 9.5 | 6.0, 12, 126 | 5.2, 8.0, 15 | 6.3, 9.5, 16 | 6.4, 10, 268 | 9.3, 129, 823 |
| a payment | 8 | 18, 23, 28 | 23, 44, 173 | 20, 27, 43 | 24, 32, 49 | 24, 33, 314 | 33, 175, 857 |
| **its stages, typical / slowest 1%** | | | | | | | |
| waiting for a connection | 0 | 0.7 / 1.8 | 0.8 / 145 | 0.8 / 22 | 0.8 / 11 | 0.8 / 477 | 1.1 / over 655 |
| BEGIN | 1 | 1.7 / 4.1 | 2.4 / 10 | 2.0 / 7.0 | 2.4 / 8.5 | 2.4 / 11 | 3.8 / 9.9 |
| UPDATE | 2 | 3.9 / 7.2 | 5.3 / 15 | 4.5 / 12 | 5.6 / 14 | 5.7 / 16 | 8.1 / 15 |
| INSERT | 1 | 3.9 / 7.4 | 5.3 / 22 | 4.5 / 12 | 5.7 / 14 | 5.7 / 21 | 8.2 / 19 |
| COMMIT | 4 | 7.5 / 11 | 9.2 / 18 | 8.4 / 20 | 9.6 / 18 | 9.6 / 19 | 12 / 19 |
| a waking tenant's typical login | | 28 | 31 | 34 | 34 | 38 | 52 |
| **the median node's cores, %** | | | | | | | |
| computing | | 42 | 56 | 56 | 64 | 66 | 77 |
| in the kernel, mostly sending | | 11 | 13 | 13 | 14 | 14 | 16 |
| waiting | | 48 | 31 | 30 | 21 | 21 | 8 |
| the busiest node waits | | 27 | 6 | 17 | 10 | 11 | 2 |
| tps led: the least and the most | | 2,454; 6,746 | 3,098; 8,424 | 3,928; 4,729 | 4,625; 6,056 | 5,955; 7,500 | 6,804; 9,120 |
| µs for a transaction | | 247 | 254 | 314 | 289 | 240 | 230 |

Setting the fleet up took 58 s, and auditing it 5. With the autopilot off the host stole a tenth of the time at 60,000 tps, so that trial and the next are left out.

- **The autopilot's moves are the cause at 40,000 tps.** Without it every tenant keeps the limit, though one node leads 2.7 times what another does. With it a transaction takes a quarter more of the processor, and 36 tenants are over.
- **Never moving is no cure.** Without it the two fullest nodes run out at 50,000 tps, with four others 37% idle or more.
- **Why the last were last.** With the autopilot on, half or more of each trial's late transactions up to 60,000 tps were at one node, which led no more than the mean and was the busiest all the same. The tail is its pools' queue.
- **The rest is waiting.** With half of the cores idle a payment takes 18 ms for a limit of 8. Each of its three crossings takes over 2 ms where the wire takes 1, and one of them is not in the limit.

## The sixth table: fad87545
After [moves that cost less than the room](moves-that-cost-less-than-the-room.md), [shorter crossings](batching-by-load.md#spending-idle-time), [the express lane](logins-in-a-busy-node.md) and [a gentler store](lasting-rate.md).
Shipped builds in turn, three runs each, on 32 quiet EPYC cores, with seeds that nothing was tuned on. [The manual](../docs/larkspur.md#the-figures) has each run's verdict. These are the medians of the three, at 60,000 tps.
Seven nodes had one run, and this is its last minute.

| | limit | 595e66c2, nine nodes | fad87545, nine | fad87545, seven |
| --- | --- | --- | --- | --- |
| tenants over 50 ms | 0 | 120 | 0 | 0 |
| the quiet tenants' p99 together, ms | 50 | 54 | 35 | **59** |
| late transactions a second | | 1,100 | 5 | 9 |
| a read, ms: p50, p90, p99 | 2 | 8.0, 13, 44 | 6.5, 10, 14 | 7.0, 10, 14 |
| a payment | 8 | 29, 40, 83 | 22, 28, 34 | 24, 29, 35 |
| **its stages, typical / slowest 1%** | | | | |
| waiting for a connection | 0 | 1.8 / 62 | 1.8 / 4.4 | 1.9 / 3.9 |
| BEGIN | 1 | 3.1 / 7.7 | 2.7 / 5.2 | 2.9 / 5.0 |
| UPDATE | 2 | 6.6 / 15 | 4.9 / 8.0 | 5.1 / 8.1 |
| INSERT | 1 | 6.8 / 16 | 4.8 / 8.0 | 5.2 / 8.0 |
| COMMIT | 4 | 11 / 19 | 8.1 / 11 | 8.4 / 13 |
| a waking tenant's typical login | | 41 | 35 | 36 |
| **the median node's cores, %** | | | | |
| computing | | 61 | 47 | 52 |
| in the kernel, mostly sending | | 18 | 18 | 19 |
| waiting | | 22 | 35 | 29 |
| µs for a transaction | | 235 | 196 | 164 |

- **The tail is gone on nine nodes.** The nodes lead within an eighth of the mean. Under 595e66c2 one led as few as 644 tps.
- **What each gained.** The autopilot's changes alone, in an earlier state, passed 13 trials of 15 on such a machine, and with the express lane 13. With all, 15. Those were other seeds, and three runs cannot tell the last two steps from chance.
- **The shorter crossings do not show here.** A payment took 22.5 to 23.4 ms with the autopilot's changes alone, and 22.0 to 23.1 with all, for 171 to 182 µs and 193 to 197. Those were different machines of one kind. The gain was seen on the Xeon, at the nodes.
- **Why the last were last.** They are waking tenants, whose first transaction has a median of 42 to 45 ms.

### What stands in the way
- **A payment's 16 ms and a login's 15.** BEGIN crosses to no follower and does no work, yet takes 2.7 ms for a limit of 1, and the clients send 1.8 ms late. Their lag has a p99 of 6 ms. So a good part of a payment's 22 ms is probably the measure's own clients and network, on this kind of machine.
  We did not separate it. On the Xeon a quiet node takes 13.5 ms. A login [cannot take 15](logins-in-a-busy-node.md#where-it-goes) with this client.
- **Seven nodes.** Once settled they are 29% idle, and only the quiet tenants miss. Trials of a minute judge 480 tenants alone and not 300, so those that wake are far more of the pool. It failed at 40,000 tps too, by 2 ms.
  **So the passes on nine nodes are for trials of 15 s,** and a longer one may fail in the same way. In the first two minutes at 60,000 many tenants were over as well, and one for seconds. That run's logs were not kept, so we do not know why.
- **The day** kept 83% of its windows at 1.48 times the oracle, where 6625e6b3 had 79% and 1.55, on another machine. Both runs were void. The spoilt windows were 1,446 of small tenants, 1,222 of waking ones, and 136 of others.
  A fifth node came for the surge and was stopped at 205 s, in the ramp, ten seconds before it was wanted again. The last four began to boot only from 238 s. Eight then ran from the kill to the end, as before, probably since a repair puts emptying off.
- **Data beyond memory** is bound by [processor time, spread thin](lasting-rate.md#what-stands-in-the-way).
