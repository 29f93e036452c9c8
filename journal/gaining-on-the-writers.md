# Gaining on the writers

**Problem.** 5,000 transfers a second write 25,000 keys, and [catch-up made 10,000 to 30,000](pages-of-marks.md). On separate machines, at a round trip of 2 to 5 ms, a move then held
its tenant to 1,000 or 1,400 transfers a second, and left it a backlog of 17 s.

We guessed that catch-up was too slow. In a run of 20 GB it was in fact gaining by 2.3 times when that happened. **The throttle broke the limit:** one bad second was a stall, and the first delay was as long
as a batch took. That was 324 ms, and 400 connections that each wait so long commit some 1,200 transactions a second.

## What was done
- **A delay starts at 10 ms,** unless a batch takes a second. A backlog is judged sixteen times in as long as it took to build up, and no longer every second.
- **A batch's limits are for each source** (CATCH-UP-4). Four sources each read 1 MiB, and the home kept a quarter. A source of which few keys move also sifts on, to three times the notes.
- **Fewer reads.** A parent that has an entry is not looked for in its index. Notes are read ahead. A shadow that the transaction has written is still read on several threads, but for the keys that it wrote.
- **Reading ahead stops at the last key that is asked for.** See the large family below.

Keys a second, for a backlog of 50,000 in an idle tenant. These are quick builds, five nodes at a round trip of 1 ms on eight cores of a machine whose load was 43 to 89, run alternately. The changes were not timed apart.

| partitions | before | after |
| --- | --- | --- |
| 1 to 4 | 18,800; 26,600; 24,000 | 24,600; 33,300; 33,000 |
| 4 to 5 | 48,100; 52,300; 67,900 | 39,400; 54,100; 60,500 |
| 5 to 10 | 31,400; 26,900; 20,200 | 37,200; 43,000; 51,600 |

So four to five gained nothing at this round trip. A first pair of runs had shown 1.5 to 2.4 times for all three, which was mostly the machine.

On separate machines, 2 GB went from 12 partitions to 15 at 5,000 transfers a second with no throttle, in one run. Its first round had 720,000 keys and took 10.4 s. Its fence was up for 220 ms.

A key still costs 70 to 90 µs over all nodes, since every partition is asked about a floating one, and the batches follow each other. **A tenant that starts as one partition barely gains on 25,000 keys a second.**

## A large family that keeps changing partitions
A row with 300,000 children, whose family changes every 30 ms, took over two minutes to split. Each round carries all the children, and that leaves a tombstone for each in the shadow that they left.
A lookup there searched for the next row, past all those tombstones. So the rounds took 9, 16, 18, 28 and 34 s, and outgrew the longest delay of 20 s. They now stay at 11 to 13 s, at a load of 80.

A delay as long as one carry is also too short, since it takes two to get to an empty round. It is now three. Three such splits then took 26, 25 and 55 s, and three more 224 s with their loading and merges. That is still slow:
the family is carried at least three times, and its writers wait up to 20 s.

## Where the aims stand
| aim | measured |
| --- | --- |
| 100 MB/s under load | **Missed.** 1.5 GB at 500 transfers a second: 28 MB/s from one partition to four, and 52 from four to five. That was before these changes, which leave the bulk copy as it was |
| a p99 of 50 ms, and no pause over 100 ms | 48 and 49 ms, with pauses of 64 and 58, in that run |
| one family in a second or two | 0.4 s among 50,000 rows, and 0.6 to 0.9 s among 500,000 (200 MB), keyed or floating. **It grows with the tenant,** by its families if they are keyed, and by its rows if they float |

The pace binds the first: at 166 ms of processor time for each MB, the p99 is at the limit by then. Where the p99 at rest was 90 ms, the pace found no room, and each target took about 5 MB/s though the p99 did not change. That was not traced.

## Errors that were the benchmark's
With names, `rookery-bench split` counted some 60 errors. They were connections that the server had [retired](retiring-connections.md) after a commit, to spread them over the new leaders. It takes such clients for a pool,
and these did not skip a closed connection as a pool does. They do now, and 117 errors became none. An application whose workers each keep a connection of tokio-postgres would still see them.
