# GIN indexes

**The problem.** They were accepted and had no entries. Three searches of `make bench-queries` took 44, 46 and 202 ms, and under 1 ms on PostgreSQL. They now take 0.9, 1.3 and 2.8 (a `quick` build on a busy machine).

**One entry for each term and row,** and no compressed lists. A list is a row that all writers of a common term would lock. Plain entries are locked, placed, moved and backed up as any index's are. They take more room.

**Terms are hashes of eight bytes,** and the test is always made again on the row. So no value is too long for a key, and a class needs only to say which terms a match must have.
A document's terms include their paths under both classes, since `{"a": 1}` would otherwise search for every `1`.

**Intersection leapfrogs.** Reading the rarest term's list needs statistics of terms, and reading all of them costs as much as the commonest. Leapfrogging needs neither, and locks just enough:
each row that it passes lacks some term, at a place where that term's list was read.

**Old indexes.** Building one at the first write, as for stale indexes, would hold a large table for minutes. Marking it invalid meanwhile would leave it out of dumps. So it has a state of its own,
and the leader fills it in short transactions once a statement has been planned on its table.
