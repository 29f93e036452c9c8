# A split of large rows took a node past its memory

**How it showed.** Splitting four tables with rows of 50 MiB took a node of 1 GiB to about twice that.

**Cause.** A bulk copy bounded its streams and their batches in number, and a batch has at least one whole row. So a node held some twenty large rows, each in several forms. The same was true in other places: a row of a copied table
was packed once for each target, every source of a catch-up could send the home a large row at once, and asking whether a row existed assembled it.

**Fix.** A node now has one batch with a row of 4 MiB or more at a time, from before it is read until it is delivered (BULK-2). Such a row goes to one target after another, and is held once however many get it. In catch-up only the first key of a batch may
bring a row larger than an answer, and a row's existence and size are read from its pointers.

**Test.** `a_node_has_one_batch_of_large_rows_on_its_way_at_a_time`. The changes to catch-up have no test of their own.

**Cost.** Large rows are copied one at a time at each node; not measured. One row is still in memory in about four forms on its way, and is charged to no budget. A target can be sent one by each node that is a source.
Rows have since been [moved in pieces](move-held-whole-rows.md).

**Attacked.** An independent review merged six partitions of large rows into one, copied them to three and spread them again, on nodes of 1 GiB. With rows of 50 MiB a node had at most 819 MiB resident. With rows
of 115 MiB one had 1,054 MiB, so the largest rows can still take so small a node just past its memory. Catch-up of large rows was only read.
A later review attacked [the move in pieces](move-held-whole-rows.md), catch-up included.
