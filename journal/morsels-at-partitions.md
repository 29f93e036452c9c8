# Morsels at partitions, and cascades in batches

**The problem.** On the shipped build, at two million rows, `make bench-queries` took 1.62 times PostgreSQL's time alone, and 1.97 beside a neighbour. Split took 2.04 times as long as whole,
and 29 times for a cascading delete. Four partitions counted their rows no faster than one.

Partitions and threads had each their own code for the same work. That of partitions allocated for every row, could not read index entries, and grouped only directly under an aggregate.
Both now run one *pipeline*, and partitions send its morsels to any step that takes rows in any order.

Median ms of three runs, before and after in turn: `quick` builds on eight cores of a busy machine, beside a neighbour, just after a restart. The third pair had the most load.

| operation | whole, before | after | split, before | after | mostly by |
| --- | --- | --- | --- | --- | --- |
| counting all lines | 539, 521, 676 | 323, 338, 560 | 422, 322, 788 | 158, 170, 315 | the cache; packed rows |
| sales by status | 293, 284, 311 | 142, 157, 167 | 169, 126, 238 | 58, 129, 150 | the same |
| the largest orders | 457, 323, 518 | 95, 164, 152 | 300, 166, 522 | 256, 262, 449 | decoding only a morsel's best |
| all labels in use | 225, 248, 329 | 63, 93, 180 | 415, 463, 624 | 35, 56, 95 | `DISTINCT` as a grouping |
| time spent by plan | 1,122, 850, 1,098 | 292, 409, 658 | 2,431, 2,417, 2,248 | 264, 326, 475 | grouping a join's inner table |
| time spent by state | 1,876, 2,345, 1,817 | 699, 991, 1,403 | 3,147, 3,442, 3,257 | 624, 784, 1,452 | grouping ahead of a join; a narrow index |
| validating a foreign key | 1,920, 1,738, 1,731 | 511, 660, 1,261 | 3,046, 3,344, 3,950 | 518, 714, 978 | a query for its distinct keys |
| deleting a day's orders | 86, 77, 103 | 71, 81, 102 | 1,523, 1,471, 2,416 | 160, 211, 405 | batches |
| a week's report | 109, 99, 210 | 101, 169, 215 | 305, 212, 430 | 234, 379, 488 | nothing gained |

The last column is inferred: the changes were not timed apart. Afterwards a sort without ties was let take morsels too, and the largest orders took 194 ms split and 219 whole, in one run.
Skipping an `OFFSET` of 100,000 without decoding showed no gain by itself. In packed batches it was at 5.8 times PostgreSQL's time, from 7.2, which is within this machine's noise.

**The cache.** Scans could add only 2.5 MB a second to it, so a report read and decompressed its table each time, beside an empty cache. Letting every scan fill half of it would have undone
[the bound on a bulk load's memory](what-the-cache-admits.md), so only a query's morsels may. A node whose cache is half full gains nothing.

**Cascades.** Each parent cost a round for its children, and each deleted entry another to find its partition. Deferring those deletes in the router would have served every statement at once,
but a lock's timeout would then have reached the next statement. So the statement announces them, as it does its reads. A cascade must see the statement's own writes, so a write now forgets the prefetched scan that it falls in.

**Not built.**
- *Whole joins at partitions.* Those that scan are now no slower split. Those that look up are still 2 to 3 times slower, and would gain. Pages cost their round trips in any case.
- *Threads among neighbours.* A scan could borrow the turns that are free. But threads for the disk are not deferred behind short statements, as turns are, and what that costs a neighbour's p99 could not be measured on a busy machine.

**What binds the rest.** Half of the operations take about a millisecond, in which a proxy and often a forwarding node take part, where PostgreSQL is reached directly. Most of a long scan is RocksDB's iterator, and most of a large hash join is cache misses.
