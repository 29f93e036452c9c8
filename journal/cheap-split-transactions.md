# What a split costs a transaction

**Problem.** TPC-C split four ways by warehouse should cost at most 1.25 times the processor time of TPC-C
in one partition. It cost 1.3 to 1.4 times. One transaction in twelve crosses, but that one paid again and
again: after each statement every other partition had to show that its locks stood (hazard H2), by a
request and a round of confirmation.

**Witnesses.** A node that holds a replica of a partition can say that it has seen no later term, and with
the leader it is a majority. Every request between two partitions now carries that word for the one, and
every reply for the other. A remote statement then confirms both sides in the trip that it makes anyway,
and a later statement at the anchor costs one request and no round. Where a node has no replica of the
other partition, or leads both, the round is still made.

**Also tried.** A call to one partition no longer builds the lists that a call to many needs. And all four
leaders were put on one node, to see whether the cost was in spreading the work.

**Figures.** Server processor time for each commit, split over whole, 16 warehouses at a tenth of their
size, three nodes on twelve cores of a machine with a load of 70 to 100.

| | ratio in each run |
| --- | --- |
| before, open loop, 8 smaller warehouses, both clusters at once | 1.29, 1.41 |
| with witnesses, the same | 1.25, 1.42 |
| with witnesses, closed loop, 64 clients, in turn | 1.27, 1.32 |
| the same, after whole tenants had become cheaper | 1.28, 1.65, 1.74 |
| the same, with all leaders on one node | 0.97, 1.47, 1.48 |

**The aim is missed,** and the runs differ by more than any one change gained. In the profile, routing and
the party's bookkeeping are under a tenth. The rest is spread over everything, the SQL engine included,
which does the same work in both: three leaders that are a third as busy wake more often, share fewer
envelopes and keep colder caches than one.

## A second round
Two aims hang on this: that ratio, and a learned layout of the ORM schema doing twice as much as a hashed one. Runs that followed
each other on a shared machine differed by half (10,090 and then 5,266 a second with nothing changed), which is probably all that an
earlier result of 0.99 meant. So `rookery-bench cuts --rivals` now keeps three tenants on the same nodes, and has them take short turns.

| attempt | ORM, learned over hash, 4 partitions |
| --- | --- |
| before | 1.5 to 1.9 |
| 1. [A detour teaches 512 neighbours](surrogate-ids.md), and a row that is found and then locked is read once | 1.97, in one run |
| 2. A short path at the anchor. Futures of 3.7 KB were copied thrice for each row, and locking a table's definition read it too | 1.79, 1.98, 1.92 |
| 3. A lone row of a family is inserted without announcing its reads, which encoded every key twice | 2.04, 1.70, 1.90 |

The first two were on the shared machine and the third on an idle one, and whole tenants became cheaper in between. So only the fall in
probes, from a third of transactions to a twenty-fifth, is known to be any one change's doing. **Both aims are missed:** the ORM's by a
little, and only at 4 partitions. TPC-C split four ways costs 1.61, 1.79 and 1.45 times the unsplit in a closed loop, and 1.32 and 1.30 at 500
a second. In a profile of the ORM schema the coordinator's own code is an eighth of the difference, and the rest is again spread over
everything. Ids drawn at the home are the one extra message that is left.

**Also changed, and not measured apart.**
- The anchor [borrows hot rows](lending-hot-rows.md), and rows cross the network as bytes and not byte by byte.
- I had blamed snapshots for the ORM's bad runs. It took 3 in ten seconds. But TPC-C took 107, since under load a reader is slower than
  the 5 ms that a writer waits, and each pauses every writer. Where pauses take over 10 ms, a writer now waits four times as long as one.
- After a split, every client that planned a join sampled its tables at once, through the tombstones of the move. They now take turns.

**Left undone.** A read-only transaction takes locks where a whole tenant takes a snapshot, since it cannot know that it will keep to
one partition. Guessing that from its first statement would now and then abort a reader.
