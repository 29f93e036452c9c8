# Long scans

**The problem.** With good plans, what was left of `make bench-queries` was scans: 4 to 15 times PostgreSQL's time, which uses three processes. Figures are median milliseconds of single runs of
`quick` builds, at a million rows, on an overloaded machine. Only the last column had cores of its own, so part of its gain is that.

| | PostgreSQL | without a future for each row | on four threads |
| --- | --- | --- | --- |
| counting 600,000 rows | 28 | 437 | 106 |
| the largest 25 of 200,000 | 25 | 238 | 59 |
| sales by status | 39 | 263 | 66 |
| the best products | 284 | 903 | 481 |

**A wrong guess** was that the boxed future at each step was most of a row's cost. Steps now pass rows by plain calls while they have a batch, and their tables allocate nothing for a key.
The profile of a count was flat after that: the store's iterator, two allocations for each row, and a change of thread for every 512.

**Morsels.** An ordered store cannot say where its keys lie. Halving ranges gives results in no order, and sampled bounds are too coarse to buffer. So each morsel is as wide as the last suggests.
Taking the width from any morsel's first and last key failed: on keys that end in text, a nearly empty morsel narrowed the next, and a scan of 150,000 rows took 13.8 s. Only a full one may narrow it now.

**Among neighbours** there are no threads, as for bulk loads: time on them is charged to nobody. On a packed node that is the usual case, so the statement runs the same morsels itself.
That took the count from 536 ms to 277, and a join whose first table can be grouped early from 890 to 494. The whole benchmark is then at 2.6 times PostgreSQL's time, with 14 of 70 operations
over 5, nearly all of them scans. At 20,000 rows it is at 2.1, with none. A tenant that is alone, at two million rows, is at 2.1 too, with two: cascading deletes, and a count that a narrower index would serve. The aim is 1.5, with none.

**A wrong answer** was found by the benchmark, and by no test. A scan that follows entries to rows went to the threads after 1,024 rows, and they decoded the entries as rows. The random
tables are smaller than that, so a plan by chance now takes morsels from its second row.

**A queue** behind 200,000 deleted rows took 65 ms a claim for 49 claims, where PostgreSQL took 24 ms once. The deletions lay in the memtable, which no compaction reaches. A scan that crosses 16,384 now has it flushed,
and 15 claims were slow (one run each). RocksDB can also turn them into a range deletion as it reads. That was not tried, since it has a read write to the store.
