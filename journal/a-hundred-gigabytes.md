# Splitting a hundred gigabytes

## The question for separate machines
Does a tenant of 100 GB at 5,000 transfers a second get a new layout while a node dies, through the handover and with every row right? How long does that take, what binds it, and what is its p99 beside that at rest?
One machine has no disk for three copies twice over. A server there has 25 GB free. The old copies take about 200 GB and the new 140, a lost node's replicas are rebuilt on others, and the builder keeps 3 GB of files. So it needs 24 servers, and one client.

**It ends, and every row is right. It is far too slow for 400 GB in half an hour, and its writers were held back for eleven minutes.** [The benchmarks](../docs/benchmarks.md#can-a-large-busy-tenant-be-split-on-separate-machines) have the run.

## The machines
Their hosts took up to 60% of single machines' time, and of other ones from minute to minute. We began again after three minutes with six of the worst replaced, which gained nothing that lasted.
The old copies took only 135 GB. But the order was refused, since the check for room counts rows before compression: it wanted 20 GB of a node that would have taken about 7. So six more servers joined for the new partitions.

## The load
The benchmark used to cut the loaded tenant anew before it measured, which reads all rows through one node twice. Now the first order does that, so the tenant is hashed by id until the handover, and 96% of its transfers cross partitions.

| `COPY`s at once | MB/s |
| --- | --- |
| 144 | 130 to 280 |
| 48 | 65 to 120 |
| 192 | 30 to 190 |

Each batch waits for all 24 leaders, so the slowest machine binds. Two wrong guesses: four times the connections gained little, and moving leaders off slow machines put three on one, which was then full. 103 GB took 15 minutes.

215 `COPY`s were lost in failovers that nobody had caused, 115 of them at once. The node that lost its lead then had 42% of its time stolen. We take it for a stall of over a second, but no node logged anything.

## The copy sat at its least pace
The first try, on the shipped build, copied wide rows at about 40 MB/s while the builder's threads for that used one core of eight. It was called off after 12 minutes, with a quarter of the keys done.
The sources are merged by key, so all go at the pace of the slowest. Each node's pace follows its own p99, which on such machines doubles by chance, so some node is always at the least, 4 MiB/s.
If that one reads two or three sources, 24 sources make 32 to 48. This is arithmetic that fits; the paces were not recorded.

| change | why |
| --- | --- |
| Views are spread over the followers, and of more than four the builder reads none if it can | The first voter was always asked, and the builder preferred itself, though its node is the busiest |
| A read for a builder elsewhere counts an eighth in the pace, and so does a sum, which was a quarter | It takes about a tenth of the processor time of a row that is written |
| Up to eight pages of each source are read ahead | One late page stopped all |
| 64 KiB for each target are dealt at once | A step gave each of 32 writers 8 KB, and a turn at another thread |

With all four, wide rows went at 95 to 165 MB/s on a quick build, and at 40 while the builder's host took over half its time. They were not measured apart.

| not taken | |
| --- | --- |
| a least pace by the node's cores | It would also hit small tenants on slow disks |
| each page from whichever follower is quicker | The comparison must read another replica than the copy did (COMPARE-2) |

## Catching up slowed the writers for nothing
The copy left 1 GB of commits, and writers added 0.7 MB a second. The reader surveys a round before it merges it. That took nearly three minutes, at one block of 3 KB for each turn at another thread. The replay then made 3 MB a second.

So it was gaining, but it loads all logs' pages at about the same time, and stands nearly still for seconds. The mover judged each second by itself, and a delay never falls. Nine doublings took it to 2.56 s.
The tenant made 750 to 1,400 transfers a second, and its clients fell eight minutes behind. The late stalls may have been real, since the builder's host was taking half its time.

Two changes followed, and **neither has run at this size:**
- A replay is judged by about eight samples, the latest most. We also weighed the whole catch-up, but an early gain would then hide an hour of none.
- The spool is read 32 KB at a time. More would overfill the merge's pages, which it would drop and read again.

## What the run does not show
- **The p99 beside that at rest.** The benchmark began its arrivals 23 s before its clients, which is mended. They worked that off only seven minutes into the move, since these machines carried 4,000 to 8,000 transfers a second at most.
- **A typical failure.** The destroyed machine led a source and followed the home, and was also the slowest. The builder's was spared, since the move would have begun again.

## What 400 GB needs
One builder made 77 MB/s over the whole copy, and 165 at best, where half an hour takes 250. Several builders, each with some ranges of keys, would need their tables of first places shared, since a child's parent may be in any range.
That would also bound what a builder's failure loses.

## Narrow rows, and restores
Shipped builds from before these changes, one run each.

| narrow rows at 5,000 transfers a second, on 16 cores | seconds: 1 to 4, 4 to 5 | p99 during, ms | CPU s a GB |
| --- | --- | --- | --- |
| 495 MB, whose shares are too small for files | 56, 117 | 52, 710 | 586, 362 |
| 827 MB, as files | 31, 42 | 53, 74 | 184, 103 |

So the least share for files, 128 MB, is too high for narrow rows. It stays, because a smaller partition gets no tree of its own.

A restore had four writers on any node, and narrow rows kept them busy. It now has up to eight, on the threads for bulk work. With 1,200 MB and nodes of eight cores, quick builds made 141 MB/s before and 173 after, one run each.
