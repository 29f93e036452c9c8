# After a compaction had run out of room, TRUNCATE freed nothing

**Found by.** Review of the fix for returning nodes.

**How it showed.** With 25 MB left on disks of 400, a `DROP TABLE` began a compaction that failed. A `TRUNCATE` of 80 MB then freed nothing, and
writes got 53100 until the nodes were restarted.

**Cause.** After such a failure RocksDB starts a compaction only with twice its input free, and the size of its memtables besides, though this one
would have written little.

**Fix.** A listener has RocksDB forget that failure, which changed nothing. Automatic compactions then rest until there is room for one, or they would
fill the disk every second. Those of dropped ranges go on.

Deleting whole files in the range would need no room at all. It was not used, since it ignores snapshots, and can delete the tombstone that hides rows
in other files.

**Test.** `a_dropped_range_is_freed_though_a_compaction_has_run_out_of_room`.

**Cost.** None.
