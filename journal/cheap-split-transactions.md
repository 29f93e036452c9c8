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

**Left undone.** A read-only transaction takes locks where a whole tenant takes a snapshot, since it cannot
know that it will keep to one partition. Hot locks are not passed on early. A transaction keeps the anchor
of its first row. In TPC-C that is the right one; moving it would mean moving the statement's state too.
