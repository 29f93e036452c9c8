# SKIP LOCKED without waits

**Problem.** A search for free rows was validated by reading its range again, and inserts waited for it, so that it would seldom fail. Across partitions that wait lasts several round trips, and every producer paid it.
The range was also read again around each later statement, so a batch took time by the square of its size: 17 s for a cursor over 40,000 rows.

**Decision.**

- A transaction *watches* the locks that others free (`transaction/src/locks/freed.rs`). If nobody has written the table, there is nothing to read again. The cursor takes 0.8 s.
- If others have, but it has touched nothing of theirs, it comes before them in the serial order, and their rows count as locked. That is allowed only for a batch with a `LIMIT` that has taken a row.
  An empty search says that no such row exists, and keeps the old rule.
- A statement whose searches keep failing becomes *wary*, and inserts wait for it as before.
- One round asks all partitions for their free rows, with who holds the others.
- The claimed rows stay at the anchor until they are written, since nobody else can change them. Marking 30 as done took 80 round trips, and takes 7.

**Cost.** A read-only transaction may see a producer's row, and not yet the commit of a worker that passed over that row. PostgreSQL allows the same.

**Wrong guess.** That the watch should begin as early as possible. Begun before the search had waited for earlier commits, it saw those as rivals, and most workers fell back to waiting. It begins with the first offer.

**Left.** Workers that search at the same time go for the same rows, and one wins each round. With hundreds of them a queue that is spread out collapses.
An arbiter that reserves rows for the losers is in 1a6f25ed. It passed 300 seeds, but its gain was not measured, so it is not in use. The partitioner still prices a queue beside its parents by the old waits, and mostly keeps it whole.
