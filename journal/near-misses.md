# Runs that passed by seven seconds

**Problem.** Chaos allows 90 s for a recovery. Its first large check passed, with waits of 83, 79 and 71 s that nobody
could explain, and its report did not even show them. It now prints its longest waits, and notes any statement of 10 s.

## A tenant that commits nothing
It was always the tenant of 20 tps that is split again and again, and its errors said "overloaded". The cut link and the
jumping clocks that were in force had nothing to do with it, which was the wrong guess of the first record.

Once in 4,000 writes a client commits 10 MiB. Under the least ration that tenant has 240 KiB of log a second, so those
cost it 43 s. And each later split logged them twice more, in a prepare and a decision, on the tenant's bill: 85 s.

- What Rookery writes for its own reasons is no longer billed.
- The log has a floor of 1 MiB a second. Capping the debt was the rival, and would have let a tenant write without limit
  in large commits.

Seeds 879637120 and 3412912853, on two cells, later kept statements of such a tenant waiting for over 90 s on a starved machine. The cause was never shown, and may have been
[readers that gave way for ever](bugs/reader-gave-way-for-ever.md). After that fix they were run again for five minutes each, with a load of 110 to 155 on 32 cores. Under 67 faults no statement waited over 14 s, no tenant stalled for over 9.3 s, and no promise was broken.

## A recovery that slows as the run ages
Tenants grow, to some 250 MB, and a snapshot should take seconds. The nodes' logs showed two causes.

- `copied_bytes` rose by 2 MB a second for most of a repair. The p99 of a chaos tenant is noise, so the pace sat at its
  least, 4 MiB a second, and the rows of two splits shared that. A repair now goes before them, at 32 MiB a second or more.
  That may cost tenants latency while a disk is rebuilt, and we prefer it to a long time on two replicas.
- An operator moved the leader every few seconds, and each new leader began the snapshot again. A move now waits.
  Resuming it at the new leader cannot work, since no two replicas have a view at the same index.

With all that, twelve runs of 330 s and 511 faults had no tenant go more than 8 s without a commit. But nodes still took up
to 55 s to be `up`, now after faults as slight as a cut link. The three waits that we looked into each overlapped a move
of a large tenant, and a node counted a learner that it was filling as a replica that was behind. It no longer does.

## A failover of thousands of tenants
A pause took 1.1 s to notice, and then 0.15 to 0.25 ms for each tenant. The profile of that second part is flat, but one
survivor was doing nearly all of it: gateways that had noticed the loss went from replica to replica until one had too.

- A link is given up after 0.7 s of silence, or after 1 s if it has faltered, or its node has lost another, in the last ten
  seconds. A fixed 0.7 s was built first. Its log showed silences of 0.4 s between sound nodes under load, which left too little.
- The host hears of a lost link at once, and not at its next tick.
- A gateway gives the intended heir 0.3 s to notice, and an election 0.7 s before it starts a rival.

`rookery-bench outage --quiet-tenants 9000`, on three nodes of three cores of a busy, shared machine. Each is one fault, as
tenants led and the p99 until they had committed:

| | pause | pause | cut | kill |
| --- | --- | --- | --- | --- |
| before | 3,002: 1.56 s | 5,043: 1.78 s | 5,464: 1.96 s | |
| only the links changed | 3,003: 1.53 s | 5,981: **2.16 s** | 4,527: 1.72 s | 5,239: 1.07 s |
| all three, with 1.2 s for a link that has faltered | 3,003: 1.06 s | 4,504: 1.68 s | 6,003: 1.76 s | 6,004: 0.67 s |

**Measured again at e1f23b6,** with the same command and `--faults pause,pause,pause,cut,kill`, on a shared machine of 32 cores:

| the machine's load | pause | pause | pause | cut | kill |
| --- | --- | --- | --- | --- | --- |
| 23 | 3,002: 1.21 s | 4,506: 1.50 s | 6,001: 1.53 s | 6,003: 1.67 s | 6,004: 1.06 s |
| 85, and under `perf` | 3,003: **2.25 s** | 4,503: **2.57 s** | | | 6,105: **2.23 s** |

So the case that took 2.10 s now takes 1.53 s, and the promise no longer stops at 3,000 tenants. Two things bind: the wait to notice, of 0.7 or 1 s, and then the survivors' processors.
In the second row's kill they got 1.2 cores each of their three, and spent 4.3 s of processor time in 1.8 s, busy tenants included. No function had more than 5.2% of it.

**On an idle machine,** three runs of each build in turn, beside TPC-C on other cores. The host was disturbed in the third.

| | pause, 3,002 led | pause, 4,503 | pause, 6,000 | cut, 6,000 | kill, 6,000 |
| --- | --- | --- | --- | --- | --- |
| e1f23b6 | 1.12, 1.16, 1.16 s | 1.23, 1.36, 1.45 | 1.50, 1.45, 1.85 | 1.56, 1.42, 1.82 | 0.80, 0.76, 1.04 |
| f36b1f3 | 1.27, 1.10, 1.27 s | 1.44, 1.44, 1.46 | 1.51, 1.66, 1.69 | 1.56, 1.65, 1.60 | 0.98, 0.97, 1.00 |

All thirty are within 2 s, but every median of f36b1f3 is worse, by 3 to 23%, and its busy tenants committed 12% less before the faults.

What is left to try is fewer rounds for each partition, such as no pre-vote once the leader's link is known to be gone.
