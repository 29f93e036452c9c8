# Moves that cost less than the room

**Problem.** Under a load that rose from 40,000 tps on nine nodes, 595e66c2 missed Larkspur's limit from 50,000 on, and the release before it, which hardly moved anything, did not.
One run with logs had shown two nodes being emptied in mid-rise. So we expected that emptying was the cause, and that the fleet would pass with the autopilot off. **Both were wrong guesses,** at least on the machine below.

But for [the later ones](#on-a-faster-machine), the runs here are single ones of optimised builds, with the autopilot's debug log on, on 32 cores of a Xeon. A transaction costs 220 to 260 µs there, against 160 to 200 where the problem was found. Every answer was right.

    rookery-bench fleet larkspur --side rookery --part time --nodes-min 9 --rates-from RATES --seconds 15 --seed 8501

| tenants over the limit (late transactions) | 40,000, to warm up | 40,000 | 50,000 | 60,000 | 72,000 |
| --- | --- | --- | --- | --- | --- |
| 56dbfc4f | 103 (50,135) | 36 (1,999) | 65 (3,159) | 113 (33,587) | 315 (237,221) |
| the same with the autopilot off | 0 (15) | 0 (18) | 100 (33,471) | 293 (569,394) | 320 (1,007,910) |
| with the changes below, but for those marked † | 0 (14) | 0 (2) | 0 (33) | 1 (451) | 320 (114,952) |

**Never moving fails too.** The first placement had nodes lead from 2,500 to 6,700 of the 40,000 tps. Large tenants got their sets of nodes by counts of replicas, and only the leader within a set by declared rates.

## What the autopilot did
| seen | cause | now |
| --- | --- | --- |
| 740 copies in the first six seconds of traffic, a dozen of them large | the first round is cold, and was priced half as high again as later ones. Past a ceiling any move paid, even a follower's, which has a tenth of a tenant's work | a copy for the processor waits until the gap has lasted as long as its relief takes to pay for it. A load that is new is priced in three rounds, and not in ten † |
| leaders and replicas went from nodes at 101% to nodes at 97%, in every other round | the score has a kink at the ceiling, and work is measured to about three points | a handover needs a gap of eight points, and a copy or forwarding twenty |
| 17 to 42 copies for heirs in each pause between two trials, which then ran into the next | the fleet's reserve was judged by the present, and heirs by the last 40 s | both by the last 40 s, and copies only under a level load † |
| each step of the load had moves of its own, with less room each time | nodes under 70% of a ceiling are left uneven | in a rise they are evened out as if they had up to half as much again |
| the directory's node was late in a trial's first second | a jump of the load had the plan made at full priority | only a swamped node does |
| nodes were emptied in mid-rise (on the faster machines) | a step has no slope 7 s later, and fitted prices fall as nodes fill | any rise of the last 42 s is taken to go on for two minutes, by unpriced counts †. And the rest must have been enough for as long as the emptying will take |
| copies went on after their node was wanted back | nothing called one off | one of over 4 MiB is given up |

The two waits are the rule of renting skis: to wait as long as the mistake would cost is at most twice as dear as knowing the future. A node of Larkspur's takes 80 s here, and one of 500 GB the full hour.

## What a move costs
An operator gave the orders, in trials of 50,000 tps after the control. The nodes were 45 to 80% busy.

| | late transactions | what the threads showed |
| --- | --- | --- |
| six large leaders at once | about 100 in three seconds | a taker had 10 to 15 points more for two seconds |
| four large copies, of 33 to 170 MB | 150, and the trial passed | verifying took a tenth of the taker for a second, at full priority. Compactions took 10 to 30% of six nodes for ten seconds |
| a drain of 3,000 replicas | 42,567 | every small snapshot had the store flushed at once. Each such file spans all keys, so compactions never stopped |
| the same drain, after the changes and on an evener fleet | 2,071, and 6,128 in the next trial, as the large ones went | compactions still take 10 to 25% |

So a few moves are cheap, crowds of small copies are dear, and most of any copy's cost is the store's work afterwards. These changed, and were not measured apart:

- A node that leads many tenants shares one flush in 2.5 s among the snapshots that it takes. To make up for that, 256 small moves run at once, and not 64, and a move that waits looks ever less often.
  A busy fleet thus rebuilds 100 small replicas a second (seen in one run), where earlier days had 110 to 250.
- Such a node copies no more than its idle processors could. The throttle had grown by a fifth four times a second until the p99 rose by half, and had left a lull at full speed. Copies ran at 20 to 60 MB/s on nodes that were 85 to 95% busy.
- A move's files are read, written and verified on the threads that yield. Writing rows is not, since that holds the lock which all commits need.

## On a faster machine
The same rise with shipped builds, on 32 quiet cores of an EPYC, with the new seeds 1301 to 1303. A transaction took 166 to 198 µs. These builds had all the changes above, but none of that day's to the store.

| tenants over the limit, in three runs | 40,000 | 50,000 | 60,000 | 72,000 |
| --- | --- | --- | --- | --- |
| these changes alone | 0, 0, 0 | 0, 0, 0 | 1, 0, 0 | 0, 2, 0 |
| with the first two changes to a request's path | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 72 |

In the first row the misses had a p99 of 51 and 54 ms, for a second or two at one node. In the worst trial two nodes were 92% busy for nine seconds, though the leaders were even. No logs were read, so moves or compactions are only a guess.
Without these changes the autopilot did empty nodes in mid-rise there.

## Considered, and not built
| option | |
| --- | --- |
| stretch the ceilings when all nodes are past them, so that a full fleet is still evened out | a swamped node counts half as much again, and would pass a third of its load to nodes that are 85% busy |
| forward for pinned pools ahead of a rise too | it relieves by three tenths, so a node would give all its pinned leaders away |
| end a pool for a node that is overloaded | it would weaken the promise that only switching a node off ends one |

## A repair onto the nodes that will stay
[The day](the-day.md#what-stands-in-the-way) had suggested it, and it was built: while a node was away, repairs kept off the nodes that a quarter less load would free. It lost, and was taken out again.
In a day of 420 s on eight nodes of one core (4,000 tenants, a peak of 12,000 tps, beside compilers), one node got 2,150 of the lost node's 2,960 replicas, those of the log-heavy tenants probably among them.
Its disk threads then took all of its core for 40 s, its store stalled, and over 1,000 transactions a second were late for 15 s. No node was emptied sooner for it, since the evening's load came first.
That day ran on all eight nodes from its surge on, and was cut short before its score. It did show all four nodes of the night in use, with even loads, and none emptied in the ramp.

## On the model
`plans/days.rs` now gives copies up as the autopilot does. Larkspur's day takes 1.12 to 1.25 times the oracle, as before. But two days of nine have 0.7 and 0.9% of their windows late, where none had any:
the kill comes 44 s after the ramp, and heirs get their copies only from 28 s after it. With 42 s there, one day had 2.9%.

## What stands in the way
- **At 60,000 and 72,000 tps on the Xeon no move was under way.** Tenants were late while a node's store made its ordinary flush, which takes a tenth of the node for two or three seconds. The nodes were 70 to 76% busy at the first rate, and 77 to 89% at the second.
  Seven nodes at 60,000 tps have more to do than nine at 72,000.
- The busiest node stayed 14% above the mean, probably with only pinned leaders left to give.
- A drain at 50,000 tps still takes tenants over the limit, by its compactions.

[The sixth table](where-the-time-goes.md#the-sixth-table-fad87545) has the final build, on nine nodes, on seven, and through the day.
