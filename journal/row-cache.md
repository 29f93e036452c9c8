# Rows in front of RocksDB

**Problem.** RocksDB was 32 to 36% of TPC-C's CPU. A point read that hits its cache still walks a filter, an index and a block
for each level, some 4 µs. And the largest single function, at 6%, was walking chains of patches: we had asked RocksDB to write
a row whole after eight, which it does only if the row is in memory. On a follower it never is, so each
write counted an ever longer chain.

**Options.**

1. *RocksDB's own row cache.* It holds what one file says of a key, so it does not help with a row in the memtable or with patches.
2. *Let each transaction remember what it read.* Simple, but with column locks a remembered row is good only for the
   columns that were locked, and it does nothing for `item` or `warehouse`.
3. *One latest version of each row for the node,* kept up to date by writes (`storage/src/durable/rows.rs`).

Only the third was built. A snapshot may use it only if it holds the last write to the key's stripe, so an old snapshot simply
falls through to RocksDB, and no layer above knows of the cache. Since it has the whole row at hand, it also ends
chains of patches, and fetches a row that is patched 32 times unread.

**Measured** by `perf`, once each, on a busy machine: RocksDB went from 32% of TPC-C's CPU to 14%, and the cache takes 2%. What is left is mostly
inserts into the memtable, on all three replicas. It was not timed by itself.

**The price.** Writes to the store now take turns. Two that overlapped could reach the cache in one order and RocksDB in the other, and
a row written whole would then lose a patch. An erased range voids the whole cache, for every tenant. It has an eighth of the memory that blocks had.

**Not covered by the simulator,** whose store is in memory. A test compares it with that store under old snapshots, and the
fault runs on real processes go through it.
