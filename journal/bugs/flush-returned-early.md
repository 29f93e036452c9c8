# A flush was called done while it was still running

**Found by.** An independent test of [the first fix of flushes](flush-missed-a-new-tree.md). Release 0.3.0 has it too.

**How it showed.** After one `kill -9`, a node found its store older than its log, set its whole disk aside and started empty. One crash of all nodes could strike a majority.

**Cause.** RocksDB's wait for a flush of several trees pairs a list of them with memtables from an unordered map. So the shared tree was compared with a young tree's low number, and the wait ended with an earlier flush.
The log was then cut, trees were dropped and a restore's files counted as kept, on the word of that flush. By the same wait an ingestion could fail, which stops the node.

**Fix.** A flush is done once a finished one is known to have its last write, or each tree has been seen with no memtable that waits (TREE-7). An ingestion that RocksDB gives up for this reason is asked for again. The room of a deleted range is reclaimed only after such a flush.

**Test.** `a_flush_and_an_ingestion_wait_for_their_own_memtables_behind_an_earlier_flush`.

**Cost.** Such a flush now takes as long as it really does. Every flush asks each tree one question more.
