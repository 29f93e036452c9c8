# Choosing an index from the data

**The problem.** Every equality had the same estimate, so of two indexes the older won. pretix asks for `organizer_id = ? AND order_id = ?`
in each checkout, and so read and locked a whole table. An equality also always beat a range, and an order under a `LIMIT`.
[The earlier decision](statistics.md), that a sample has no say in the choice of an index, was made because plans did not know their parameters.

**Options.** Only the last was built.
1. *Count index entries for each run,* as MySQL does. Never stale, but seeks in every run, round trips when split, and no answer for a join's keys.
2. *Plan each run with its values.* Binding costs more than most statements do.
3. *Sample only after a plan has overrun.* Nothing to pay on waking, but the first order after every sleep reads and locks the table.
4. *The planner notes its doubts.* The general plan records the estimates that a choice depended on. Each run works them out from
   its parameters, and takes the plan that was made for answers within the same power of four. A path that uses all the conditions that any other does is not in doubt.

**The sample.** The old descent chose a key byte by byte. An integer's first byte is the number itself or its length, so by that reasoning it mostly found the first 236 ids. That is no base for a histogram.
Now each run of 8 rows is read from the middle of the gap that seems fullest, judged by how close the keys beside it lie: 78 seeks and at most 320 rows, at any size.
It is read from the leader's view, beside the transaction. The table has the worst error in a row's rank, as a share of the table.

| a gap is judged by | 5,000 integers | 300,000 random keys | 300,000 in four families |
| --- | --- | --- | --- |
| the mean spacing of both runs | 0.21 | 0.04 | 0.73 |
| the denser run | 0.01 | 0.10 | 0.73 |
| the denser of the two nearer half runs | 0.01 | 0.08 | 0.21 |
| three parts of that, one of the other (chosen) | 0.01 | 0.06 | 0.04 |

A run that straddled two families hid the one before it. With more families than runs, nearly all runs will still straddle, and show only each family's oldest and newest rows.

**What failed.**
- *Wanted rows lie evenly along an order, give or take a factor of two.* Twenty open orders at the end of 6,000 were estimated at 363 in a split tenant, since each partition's last run had them
  and stood for half a gap. `ORDER BY at LIMIT 5` then read 5,985 rows. Now the end runs stand only for themselves, and such a walk is priced a third of the way, in logarithms, to its worst case.
- *An overrun alone corrects a plan.* After an update that swapped two columns' distributions, the stale sample said that the other index was as bad, and the plan stayed. Now wasted rows also age the sample, 16 uses each.

An overrun may be one odd value's, so it is forgotten once its successor has read four times as much, and 20,000 rows more.

**Results.** 100,000 rows, the median of five runs in ms, three times each in turn. Both are `quick` builds on four cores of a machine with a load of about 75, so only the orders of magnitude count.

| | before | after | by |
| --- | --- | --- | --- |
| two equalities | 348, 185, 256 | 1.0, 1.3, 1.6 | common values |
| its first run, with the sample | 444, 289, 389 | 3.6, 4.0, 4.5 | |
| an `UPDATE` by them | 600, 365, 384 | 3.9, 3.6, 3.0 | common values |
| a join's inner side | 386, 197, 279 | 1.2, 1.7, 1.2 | distinct values |
| a common status and a range | 329, 151, 265 | 2.1, 2.4, 1.7 | the histogram |
| a common status, ordered, 25 rows | 395, 300, 395 | 1.7, 2.0, 1.2 | weighing the limit |
| a rare status, the same | 1.6, 1.1, 1.5 | 1.3, 1.4, 1.9 | the same plan |
| a page after `(at, id)` | 291, 269, 313 | 1.3, 1.5, 1.9 | entries are in the order of the primary key too |
| `LIKE 'c1234%'` | 116, 85, 144 | 1.4, 2.1, 2.7 | the prefix as a range |
| TPC-C at 200 tps, servers' µs for each | 8,656, 7,542, 7,096 | 7,581, 7,402, 7,415 | within the noise |

Of TPC-C's 22 named statements one is in doubt, the join of stock-level, which was sampled before too. The others pay one test of a flag.

**Left.** A scan that other partitions sift counts only the rows that come back, so its overrun goes unseen. A seek is not bounded over deleted rows.
Grouping in index order, `EXISTS` that drives a join, and unions of two indexes still read the table.
