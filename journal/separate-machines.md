# The whole fleet, and a large split, on separate machines

## The questions
1. **Do six machines of four cores keep the limit for all of Larkspur?** That is 9,000 tenants at 60,000 tps for 15 minutes, of which one tenant sends 20,000, beside PostgreSQL on the same machines.
   Is every tenant's data whole after one machine loses power at that rate? If the limit is missed, what binds, and which rate or count keeps it?
   It needs the six, and four machines for clients: three for the shops and one for the busy tenant.
2. **How fast does a split tenant load, how much disk does it take, and does catching up gain on 5,000 transfers a second?** A few GB on six machines and one for clients, and then 20 GB on twelve, to see what grows with the partitions. The answers size the next run.
3. **Does a tenant of 400 GB at 5,000 tps get more partitions within an hour, while a node dies, with no write lost or doubled?** If that cannot be loaded in 40 minutes, the most that can, and at least 100 GB.
   It needs as many machines as hold three copies, at 32 GiB of disk each.

## The machines
They are virtual, with four AMD EPYC cores, 16 GiB and 25 GB of free disk, on shared hosts. Their traffic goes through tunnels that run on their own cores. A round trip under load is mostly 1 to 5 ms, and a flush is made to take 2 ms.
Up to 33% of a server's time was stolen over a run, and up to 41% of a client's. Three clients' machines were replaced for that after the first runs, and no server. **Every row is one run.**

## The fleet on six machines
Tenants are those of `make larkspur`, with 3 GiB of products. A third of the rate comes from one more tenant, with 600 connections, no products, and payments for half of its transactions.
PostgreSQL has six primaries with two standbys each, and that tenant has one primary to itself. Times are in ms, and a miss counts as 10,000.

| side | tps due | seconds | done | over, of 521 | median tenant's p50, p99 | the busy tenant: tps, p99 | cores | most stolen: server, client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1de146b7 as shipped; the busy tenant had 256 connections | 30,000 | 40 | 30,018 | 377 | 13.4, 62 | 10,013, 5,831 | 13.1 | 7%, 33% |
| 1de146b7 as shipped | 60,000 | 40 | 55,272 | 508 | 19.2, 80 | 17,226, 10,000 | 16.0 | 12%, 2% |
| | 30,000 | 60 | 30,005 | 253 | 10.6, 50 | 10,008, 62 | 13.0 | 7%, 18% |
| PostgreSQL, wrongly with a full share of others beside the busy tenant | 30,000 | 60 | 27,465 | 188 | 6.5, 45 | 7,855, 10,000 | 15.4 | 6%, 31% |
| 1de146b7 as shipped | 60,000 | **900** | 53,000 | 521 | 20.0, 94 | 13,445, 10,000 | 17.1 | 3%, 9% |
| the same, and a node loses power for 26 s | 60,000 | 120 | 55,234 | 502 | 17.6, 89 | 15,683, 10,000 | | 10%, 14% |
| PostgreSQL, with the busy tenant alone | 20,000 | 300 | 12,207 | | | 12,207, 10,000 | | |
| PostgreSQL | 60,000 | 180 | 48,473 | 472 | 11.4, 95 | 8,422, 10,000 | 18.7 | 7%, 13% |
| | 30,000 | 90 | 30,023 | 198 | 5.8, 44 | 10,006, 7,708 | 14.7 | 9%, 41% |
| | 18,000 | 90 | 18,018 | 3 | 3.7, 26 | 6,003, 77 | 12.1 | 4%, 27% |
| a quick build with the autopilot of 4195d2ba; a machine was lost for good in second 111 | 60,000 | 900 | 34,727 | 521 | 49.7, 725 | 9,048, 10,000 | | 6%, 14% |
| a later quick build, on a new cluster, with that machine replaced | 18,000 | 90 | 18,019 | 328 | 12.3, 53 | 6,004, 59 | 13.4 | 33%, 6% |
| | 30,000 | 90 | 28,840 | 517 | 19.8, 81 | 9,436, 10,000 | 15.7 | 8%, 41% |
| 1de146b7 as shipped, on a new cluster | 18,000 | 90 | 18,023 | 422 | 12.4, 67 | 6,013, 51 | 11.7 | 12%, 15% |
| | 12,000 | 90 | 12,015 | 188 | 10.2, 44 | 3,999, 54 | 10.0 | 28%, 7% |
| | 30,000 | 90 | 30,024 | 354 | 15.1, 66 | 10,007, 130 | 13.3 | 17%, 17% |

Every answer was right in all of them, and so was every tenant's data. The loss of a machine was not planned. Its logs went with it, so the cause is unknown; the other nodes had used 2.6 GB of memory at most.
In the rows before that one no pool could be retired, by a mistake in the client that 7bbe7c63 mends. So a leader that the autopilot moved was forwarded to for good.

**No rate was found at which Rookery keeps the limit here.** Its rows at low rates were taken just after a load, and with far more stolen time than PostgreSQL's. That may explain some of the gap, which was not traced.
Its median transaction took about twice PostgreSQL's in the quieter runs too.

**What binds at 60,000.**
- *The processors, and half of their work is the network's.* A machine's round trip grows from about 2.7 cores of its four, and none of the shipped build's averaged more than 3.2. Of that the node has 1.5 to 1.8, and the tunnel and the kernel's threads 1.2 to 1.3.
  The clients' machines used 1.6 cores at most.
- *Then the pools.* They hold 30 ms of traffic. Once a transaction takes that long a large tenant queues in its client, which is where the p99s of seconds come from.
- *The busy tenant was never split.* The rule is 90% of a node, and here a node is full when its own process has 45%. That is not mended.
- *Overload was taken for slowness.* In the 15 minutes, three nodes were emptied of leaders for their round trips, and one for stolen time, while the others had no room. 4195d2ba counts the kernel's work as the node's own.
  These runs do not show what that gains, since its only builds were quick ones, which took 2.2 to 2.5 cores of a full machine.

One wrong guess: `top` showed a thread at 100%, so we suspected the scheduler. It was the whole process's total, under the first thread's id.

## Loading a split tenant
| how | size, partitions | MB/s | bringing families together |
| --- | --- | --- | --- |
| by hash | 4 GB, 4 | 50 | 174 s |
| by id, with each row's parent chosen among those in its own partition | 20 GB, 12 | 85 | 14 s |
| and each `COPY` at a random partition | 13 GB, 12 | 115 | |
| and slices of 16 MiB, on 81 machines | 202 GB, 80 | 290 | 43 s |

A row whose parent is elsewhere has every partition asked for that parent. So going from a hashed layout to families should gain little from more nodes. **That remains so for users;** the benchmark now avoids it.
The price is that its partitions are evenly busy, though its families are not. In the second row the home's node was full, since a `COPY` by itself runs there. Since then the slowest machine binds, as every `COPY` commits at all.
The 4 GB took 9.4 GB of disk, with its three copies.

## More partitions at 5,000 transfers a second
Clients connect to any node, and the autopilot is off. A transfer is five statements, on rows that are found by their ids alone, so it waits for about a dozen round trips. **On these machines it is over the limit at rest.**

| build | GB | machines | partitions | p99 at rest | seconds | what clients met |
| --- | --- | --- | --- | --- | --- | --- |
| 1de146b7 as shipped | 3.9 | 6 | 4 to 5 | 79 | 106 | writers were slowed to 1,000 tps, and fell 18 s behind |
| | 20 | 12 | 12 to 15 | about 90 | stopped after 420, in the comparison | a p99 of about 100 in the copy's 240 s; then slowed to 1,370 tps, though catching up was gaining |
| quick, with [wider catch-up](gaining-on-the-writers.md); the home's leader dies | 2.0 | 12 | 12 to 15 | 128 | 68 | p99 1,390; every row was right |
| the same, and nothing dies | 202 | 81 | 80 to 100 | 220 to 400, falling | stopped after 480, with 16% read | a p99 of 80 to 160 |
| and with batches that grow; the home's leader dies | 152 | 81 | 80 to 100 | 110 to 320, falling | **stopped after 1,920, before the handover** | see below |

**The copy did not grow with the machines.** At 202 GB they were idle, and it moved about 30 MB/s in all. We had put the 20 GB run's 16 MB/s down to the pace, and so expected 100.
But a target commits the shares of all its sources one at a time, since keys may repeat, and a batch of 128 KiB that is dealt to twenty targets is 6 KB for a commit.
A batch now grows with its targets, up to 2 MiB. In the same stage of the move, 750,000 rows were then read in a second, against 280,000. That is one run of each, and the second build also had the latest changes to catching up.
It is about the least pace, 4 MiB/s for each target, and the pace stays there because transactions have no room under the limit.

The last run, by its stages. Its tenant was loaded in 501 s, and all nodes were then restarted on the new build.

| stage | seconds | tps | each second's p99: median, worst |
| --- | --- | --- | --- |
| the last of the rest | 11 | 4,960 | 110, 167 |
| copying | 117 | 5,010 | 111, 231 |
| the machine of the home's leader is destroyed | 5 | 4,930 | 790, 1,688 |
| copying, which went on 19 s after that | 617 | 5,000 | 120, 446 |
| catching up, with writers delayed by up to 80 ms | 555 | 5,000 | 166, 365 |
| the same, by 160 ms | 431 | 4,410 | 27,000, 51,000 |
| the same, by 320 ms | 26 | | up to 65,000 |
| comparing | about 170 | | |

Ninety transfers met an error, all in the failover. **Catching up binds it:** it made 40,000 to 45,000 keys a second, all through the home, against the writers' 25,000. Its rounds took 440, 272, 148, 73, 45 and 23 s.
So it was gaining, but the delay still doubled five times. At 160 ms, 1,000 connections could no longer send 5,000 tps, and the long times are of their queue.

Our time on the machines ended there, so **there was no handover, and no audit of each row.** Under load, in the old layout, the three tables had as many rows as were loaded, and the balances had the right sum.
That would not show a transfer that was lost or doubled whole.

**400 GB was not run.** The machines would have held it, and its first 28 GB loaded at 390 MB/s. We gave it up because the move and the audit would not have ended in the time that we had.

## A thousand nodes
**The question.** Do 1,020 nodes in ten cells carry ten times what one cell does, with 90,000 tenants, and serve again within 5 s of a zone's loss?
One machine cannot say: that many idle nodes take a third of its 32 cores. It needs six servers and a clients' machine for the lone cell, and ten times as many for the fleet.

Each server ran 17 nodes of the shipped a1a074bd, with the autopilot off, no TLS for clients, and the disks as they were. A node's name led to an address that the clients mapped to its port. Each cell had 1,020 steady tenants, 1,800 waking and 6,180 idle.

| the lone cell: tps done | median tenant's p50, ms | servers' cores, of 24 | most stolen |
| --- | --- | --- | --- |
| 1,973 | 34 | 13 | 63% |
| 4,741 | 114 | 16 | 51% |
| 9,269, of about 15,000 | 3,930 | 17 | 52% |

**So there was no baseline:** no rate kept the limit. We had expected 10,000 tps. Seventeen nodes for four cores were too many on such hosts, where the tunnel also takes its share. The fleet's one step at the second rate had only 16 of its 40 generators, and says nothing.

**Joining collapsed.** With all started at once through three seeds, the first founder fell silent to its peers, and had registered 45 nodes after four minutes. A node without a cell counts as near, so it gets heartbeats and is judged by the autopilot, and each request for a cell scans all places under one lock. Which of these binds was not found out.
With one node at a time on each server, and the autopilot off from the start, all joined in 35 s, in ten cells of 102. **That avoids the fault and does not mend it.**

**Loading** took about 200 s for the generators that got through. Eleven of 40 ended at a failover that nobody had ordered, since they did not try again. Later passes completed it. They now try again, which the second run had.

[The figures](../docs/benchmarks.md#does-it-work-with-a-thousand-nodes) are of two runs on that one fleet. In the first, 13 generators ended before the start. In the second, six did or were late, one of them after a minute of 503 from a directory, and those that were still at work loaded the fleet meanwhile.
The zone's processes were killed, so their ports refused at once. A zone that falls silent was not tried. **The return cost more than the loss** in both runs, and we did not trace why.
