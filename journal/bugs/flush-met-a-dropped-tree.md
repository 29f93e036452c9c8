# A flush that met a dropped tree stopped the node

**How it showed.** By reading, and then in a unit test. RocksDB lists all column families when a flush begins, and waits for each that has too many memtables or flushed files, as under a load. If another thread's flush has dropped one by then,
it returns "column family dropped" and flushes nothing. We took that for a failed disk. A manual compaction begins with the same flush, and the bindings hid its outcome, so a purged range could count as shredded while its files stayed.

**Cause.** Four threads may flush the store, and any of them drops the trees that it has found retired.

**Fix.** Both are asked for again (TREE-6 in `storage/src/durable/store/trees.rs`), and a few lines of C++ return a compaction's outcome. A lock around the drop would have had it wait for a compaction of hours.

**Test.** `a_flush_and_a_compaction_succeed_though_a_tree_is_dropped_as_they_begin`. Our first test only raced four threads, and passed without the fix: a drop holds up all flushes but those that are waiting so.

**Cost.** None.
