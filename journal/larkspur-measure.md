# A measure for the fewest nodes

The product's one number had never been measured. `rookery-bench fleet run` started no server and searched for nothing. Its nodes were not pinned, its PostgreSQL had no password
and no round trip, and a waking tenant's p99 was its slowest transaction, so neither side could pass. [docs/larkspur.md](../docs/larkspur.md) has the method. These are the choices.

The figures before "At full scale" are from a machine that was busy with builds. They show that the mechanics work, and say nothing of either side.

## The round trip
| option | |
| --- | --- |
| `--rtt` for Rookery, a TCP relay for PostgreSQL | `--rtt` takes 15 to 20% of a node's CPU, and the relay none of PostgreSQL's. Neither delays TCP's handshake or a name lookup |
| netem | the kernel at hand was built without it |
| one TCP relay for both | it needs two descriptors a connection, under a hard limit of 20,000, and misses UDP and the handshake |
| **a TUN device, whose packets are given back 0.5 ms later** | chosen |

One namespace is enough: a routing rule sends what is bound for a local address out through the device, and `accept_local` lets it back in. A namespace for each node would allow charging
the receiving of packets to that node's cores. It was not built, since both sides are spared that alike. The threads poll every 50 µs, so that no sender pays for waking them.
At 20,000 tps they took about 1.3 cores and the clients 1.7, so eight spare cores should carry twice that. The median round trip was 1.16 to 1.3 ms in most trials, with the probe's own two wakings.

A trap, found by reading and not seen: the kernel limits "port unreachable" answers on any device but loopback. Lookups at a killed node would have waited half a second each, so the resolver is told of the death.

## The disk
`--disk` is inside the thing measured, and PostgreSQL's shim had only a least time for a flush. Now one preloaded library gives both the model of `--disk`, with its queues in a file that a node's
processes share. A build that flushed by other calls would escape it, so a trial with no flush is an error. Control groups were not used: they cannot give a flush a latency.

**The cap of 500 flushes is the most doubtful choice.** One log that flushes for 2 ms never meets it, and PostgreSQL's three logs a node always do (497 a second at 5,000 tps). It was kept because it is
the disk of the other benchmarks here, and PostgreSQL passed under it with a worst p99 of 32 ms. Publish PostgreSQL's figure with `--iops 0` beside the usual one.

The caps on rates are lifted for the load. The time of a flush stays, since Rookery learns its disk from it. Trials begin once the disks are quiet: without that, a first trial after loading 600 MiB had 20 MiB/s of compaction in it.

## Larger than the cache
Followers read no rows, so three nodes have three caches for one copy. Nodes of 4 GiB would need over 4.8 GiB of data, and Rookery loads about 50 MiB a second. Nodes of 2 GiB and 3 GiB of products take a minute.
On more than three nodes the products fit the caches, though a short run leaves those mostly cold. Products are wide, so that loading is not bound by rows, and only read, so that PostgreSQL is not judged by its page images just after a checkpoint.

## The searches
- Plain halving lets one trial that failed by chance halve the result. Three trials at each rate take too long. Repeating only the last pass and the first failure, with a third on a tie, takes seven
  trials, and a test shows that it ends at the right step whichever one trial goes wrong. Trials of 15 s are what then fits in five minutes. They hold few compactions and no checkpoint.
- Draining one node at a time would save loads, but PostgreSQL cannot drain, and a count would inherit the last one's placement. Each count is a new cluster.
- A count passes on either of two trials, and its loss is tried once, so it is less sure than the rate. Repeat the two counts around the result with `--nodes-min` and `--nodes-max`.
- `nodes_in_use` is the product's own word, so the nodes that it calls unused are killed before a last trial.

## At full scale
686a2d9a and PostgreSQL 15, seed 1, on a virtual machine with 32 EPYC cores that ran nothing else, on a shared host. Six runs in turn take over half an hour, which there was not.
So two ran at once, on sixteen cores each. They share caches and memory, and also the host's disturbances.

### The first attempt (aaed80f2): no run ended soundly
| | tps | µs | how it ended |
| --- | --- | --- | --- |
| Rookery | 6,320 passed twice in three | 550 | stopped at 400 s; four void trials |
| PostgreSQL | 12,520 passed twice in three | 330 | stopped at 400 s; four void trials |
| with `commit_delay` 2.5 ms | 12,520 | 314 | void |
| with 5 ms | 13,140 | 300 | void |

The host withheld one to two cores on average, in bursts. What was mended:
- **A fourth void trial voided the run, and was counted.** Some void trials had even passed. Now a pass stands, and the search never counts a void failure.
- **Quiet disks did not mean that the load was behind us.** The first traffic brought 10 to 15 MiB/s a node for five trials, and 5,460 tps failed. It is taken for compaction, which was not confirmed.
  Failures are now left out until the first trial with ordinary writes. That favours Rookery if such bursts recur, and smaller ones do; those count. It spared one trial in three runs.
- **Strides of a half** spent trials on gross overloads. They now start at one step and double.
- The pool of waking tenants was expected to bind. It did not: the rate for the lasting tenants alone was the same in every run.

`commit_delay` of 5 ms was adopted. Its gain in rate is within the noise, but flushes fell from 498 a second to about 360, and a waking tenant's median from 23 ms to 16 to 21. Longer delays and other settings were not tried.

### The second (7407aba7)
| run | Rookery: tps, µs | what failed | PostgreSQL: tps, µs | what failed |
| --- | --- | --- | --- | --- |
| 1 | 7,320, 412 (cut short; one pass) | 8,890; once each, 6,020, 6,320 and 6,640 | 15,970, 271 | 16,770 twice; 15,970 once |
| 2 | 7,320, 468 (cut short) | 8,470 twice; 8,070 once in two; once each, 6,970 and 7,320 | 15,970, 292 | 16,770 twice |
| 3, halves swapped | 6,320, 569 | 6,640 twice; 6,320 once, and once uncounted | 13,800, 334 | 14,490 twice |
| `--iops 0`, no delay | | | 15,970, 276 (one pass; stopped before the audit) | 16,770 twice |

The ratio was 0.46 in all three, though the machine's speed was not constant. No trial was void, and every audit was clean. **The cap costs a tuned PostgreSQL under one step:** it is bound by CPU.
Uncapped it flushes 1,180 times a second, and its waking median is 14 ms against 18.

Rookery fails at 55 to 70% busy, through its large tenants, and often in a trial with 6 to 17 MiB/s of writes. Its passes and failures mix from 6,000 to 8,000 tps, and early trials are the worse.
A search that repeats a failure only where it binds picks the good quarters of a minute, so a long run would give less. Longer trials are the next thing to try. Its median is 6 ms, and PostgreSQL's 2.8.

One run each at 33,000 tps:

| | nodes | whole | after losing the busiest |
| --- | --- | --- | --- |
| PostgreSQL | 8 | passes; 62% busy, 302 µs | 53 of 214 tenants over; the heir is 99% busy |
| PostgreSQL | 7 | passes; 71% busy | 60 of 214 over; the heir is 98% busy |
| Rookery | 12 | 43 of 216 over; 48 to 85% busy, 463 µs. Four more trials failed, all void, which voided the run | |

33,000 was chosen from the first attempt to need eight nodes, and does not. The default is now 40,000, above seven times a third of 16,770; it has not been run, nor has the autopilot.
Twelve nodes leave the network three cores, which were 80 to 88% busy with Rookery's packets (median round trip 1.4 to 3 ms), so that count is at the rig's limit.
PostgreSQL's figure after a loss is not its best while one node inherits a whole primary.

## 48d357dd beside 686a2d9a
That build has batching by load, serial locks by key and the choice of index. The two ran in turn on sixteen cores, with ten trials at most, and PostgreSQL on the other sixteen in every run, with eight.

| run | tps | µs | the search | PostgreSQL: tps, µs |
| --- | --- | --- | --- | --- |
| 686a2d9a | none | | the host was busy, and eight of nine trials were void | none; all void |
| 48d357dd | 6,970 | 450 | at 7,320, 2 of 40 were over, at worst 54 ms | 15,970, 280 |
| 686a2d9a | 6,640 | 513 | cut short; at 7,320, 18 were over, at worst 149 ms | 15,970, 285 |
| 48d357dd | 6,970 | 476 | at 7,320, 1 was over, at 53 ms | 15,970, 297 |
| 686a2d9a | 4,950 | 580 | cut short, on a disturbed host | 14,490, 292 |
| 48d357dd | 6,320 | 505 | cut short; at 6,970, 5 were over | 14,490, 305 |

**No gain is shown.** The new build has 0.44 of PostgreSQL's rate, and 686a2d9a had 0.46 in the runs above. At equal rates their CPU differs by less than the machine does: 490 against 450 to 476 µs at 6,970 tps.
Batching begins at 70% busy, and the large tenants missed at 55 to 70% in the earlier runs, so it may hardly act here. One, three and no failures after the load went uncounted in the new build's runs.

## da2049c0 beside 686a2d9a
That build has [the guided build](guiding-the-build.md), the short path, [paced background work](pacing-compactions.md) and idle replicas in memory. The method is as above, with nine trials at most
for it and only four for 686a2d9a.

| run | tps | µs | the search | PostgreSQL: tps, µs |
| --- | --- | --- | --- | --- |
| 686a2d9a | under 6,020 | 602 there | cut short | under 15,210; cut short |
| da2049c0 | 11,350 | 248 | cut short; it passed once at 13,140 | 14,490, 293 |
| 686a2d9a | 6,320 | 541 | cut short | 15,210, 301 |
| da2049c0 | 11,920 | 249 | | 14,490, 307 |
| 686a2d9a | under 6,020 | 601 there | cut short | 15,210, 309 |
| da2049c0 | 13,800 | 245 | | 17,610, 255; cut short, and alone on the machine at the end |

So it has 0.78 to 0.82 of PostgreSQL's rate, at 0.81 to 0.96 of its processor time. No failure of the new build went uncounted. In the failing trials that the summaries show, 3 to 5% of its waking
tenants' transactions were late, against 12 to 23% of PostgreSQL's at a higher rate.

**Stalls still bind it.** In its eleven failing trials the nodes were 51 to 69% busy, the median second had 1 to 10 late transactions, and the worst 52 to 2,215. Ten of them wrote 2.6 MiB a second or more,
where most passing trials wrote about 1. So look first at flushes, compactions and the log's rewriting, and at moves of leaders, which cause flushes. That is a lead, and not a finding.

## a8c72e97 in turn with PostgreSQL
That build [keeps its workers apart](pacing-compactions.md#a-low-priority-gave-the-background-a-whole-core), and the clients are the leaner ones. Each side had all 32 cores to itself. One run of each.

| | Rookery | PostgreSQL |
| --- | --- | --- |
| three nodes | passes at 17,610 (232 µs), and fails at 20,390. No rate between was tried | passes at 13,140 (362 µs), and fails at 13,800 |
| 40,000 tps | six nodes pass at once. Five pass in the fifth trial, after three void failures and one that counts | eight pass in the fifth trial, after four void failures. Seven fail twice |
| the same after losing the busiest | six fail in one second, and five throughout | eight fail throughout |

Transactions were now late in every second of a failing trial, with some node 84% busy or more, so processor time and [uneven leaders](finding-the-fewest-nodes.md#even-leaders) bind.
The void trials had a clients' lag of 5.0 to 5.4 ms, with their cores a fifth busy. We guess that hashing a login's password held up the thread that looks at all sockets, and moved it to another.

**100,000 idle tenants** were tried once, on three nodes of 1 GiB on a very busy machine. The run stopped at tenant 86,301, with "no leader", when the node that led the directory had about 990 MiB resident and
fell silent for a second. The others had about 780 MiB. We did not find out why. After a restart the three held 367 to 428 MiB.

## ce6349e5 beside 686a2d9a
That build adds [prefetching](prefetching.md), even leaders, and training at the leaders. The builds ran in turn on sixteen cores, with eight and four trials at most. PostgreSQL ran on the other sixteen beside the new one, with six.
686a2d9a had no such neighbour, which favours it.

| run | tps | µs | the search | PostgreSQL: tps, µs |
| --- | --- | --- | --- | --- |
| 686a2d9a | 6,020 | 524 | cut short | |
| ce6349e5 | 21,410 | 185 | it passed once at 22,480 | 14,490, 318 |
| 686a2d9a | 7,320 | 457 | cut short | |
| ce6349e5 | 27,320 | 166 | cut short; at 28,690, 3 of 194 were over | 15,210, 276; cut short |
| 686a2d9a | 6,970 | 506 | cut short | |
| ce6349e5 | 22,480 | 171 | | 13,800, 270; cut short |

So it has 1.48, 1.80 and 1.63 times PostgreSQL's rate, at 0.58 to 0.63 of its processor time. The host's speed wavers: the same 22,480 tps cost 170 to 203 µs, and failed at 192 and 203.

After each, four nodes were tried at 40,000 tps for 135 s, which left time for one or two trials. All four failed and were void, at 150 to 162 µs, with the busiest node at 86 to 90% and the idlest at 63 to 76.
We did not keep the reason for the voids, so moving the password's hashing has not been shown to help.

## 03a1509a
That build adds huge pages and even nodes. Half of its pools can be retired again: [from 8b2e4dc8 on none could](evening-out-a-full-fleet.md), so the runs since then had none.
Three searches each found 23,600 tps, at 157, 167 and 156 µs. PostgreSQL beside it had 14,490, 14,490 and 15,210, at 302, 300 and 268.

At 40,000 tps, four nodes failed five trials at 141 to 161 µs, with a worst p99 of 66 to 145 ms. Four of those were void, since the clients' lag had a p99 of 5.2 to 5.8 ms.
Five nodes passed at once in one run. In another there was time for one trial, which failed at 56 ms and was void.

pgbench at scale 10 with 128 clients, for 8 s each, on loopback and tmpfs, with three nodes on eight cores. The builds ran in turn, and only the later is guided by a profile.

| tps | 0e127a4 | 03a1509a |
| --- | --- | --- |
| select-only | 66,219, 63,212, 58,139 | 66,513, 63,689, 66,680 |
| simple-update | 14,005, 15,268, 13,235 | 17,625, 14,827, 17,356 |
| tpcb-like | 5,521, 5,345, 5,383 | 6,115, 4,789, 6,008 |

## Left out
PgBouncer (1.18 has no prepared statements in transaction mode, and a pool for each role would not stay warm), a database for each of PostgreSQL's tenants (7 MB each, 200 GB in all),
several primaries a node (a failover would spread better, but there would be more logs under the one cap), slow reads, and a limit on memory.
