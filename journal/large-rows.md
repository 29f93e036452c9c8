# Large rows, in pieces

**Problem.** Eight sessions that insert rows of 60 MB put a neighbour's p99 at 3.7 s, and eight tenants that do took a node of 1 GiB to
2.9 GiB (`make siege SIEGE=writing.large`). Budgets did not cure it: 1.2 s and 1.6 s. A row was one log entry, one message on the lane that
all consensus shares, and one value in the store. Every tenant waits behind each of those, and the copies are made for nobody's budget.
Yet a value of 100 MB must work.

**Options.**

1. *One large row at a time on each node, with a rest after it.* Built (0c1088d), and removed. It bounds memory, but each row still stops
   the node for as long as it takes to log, send and store, and a p99 does not survive one such stop in five seconds.
2. *Cut the entry up, and join it when it is applied.* The store would still write, compact and read it as one value.
3. *Keep large cells out of line, as small rows of an index of their own,* as PostgreSQL's TOAST does.

**Decision.** The third (`transaction/src/writing/overflow.rs`). The pieces are ordinary writes, so staging, pacing, savepoints, prepared
transactions and replicas' snapshots needed no change, and nothing above `transaction` sees them. It is by cell and not by row, because two
transactions may patch different columns of one row at once (H6). An update of a small column no longer makes the store rewrite the rest.

The pointer was the hard part. A magic prefix in the cell needs an escape, and so a look at every cell that is written. A marker under
another column's id survives a patch of its own column, and then shows an old value. Two cells with the *same* id cannot occur otherwise,
and the existing merge already replaces both, so the stored format of every other row is as it was.

**Measured**, one run each on a shared machine with a load of 50 to 95. The neighbour's p99, and the largest node:

| | at first | with budgets | and in pieces |
| --- | --- | --- | --- |
| 8 sessions insert 60 MB each | 3,750 ms, 1,139 MiB | 1,196 ms, 944 MiB | 15 ms, 840 MiB |
| 8 tenants do | 6,804 ms, 2,876 MiB | 1,604 ms, 1,140 MiB | 55 ms, 983 MiB |
| `COPY` with a default of 30 MB | 807 ms, 955 MiB | 760 ms, 939 MiB | 17 ms, 529 MiB |
| 32 sessions read rows of 50 MB | 830 ms, 2,064 MiB | 73 ms, 1,108 MiB | 15 ms, 793 MiB |

**Left open.** A read still joins every cell of a row, whichever it wants. Cells of up to 4 KiB stay in line, so a row of 1,600 of them is
6 MB. Rows of the catalog stay whole. A large row that crosses to another partition travels as one call. Object ids now end at 2³¹.
