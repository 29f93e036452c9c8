# A manifest that a power cut had torn was taken for damage

**Found by.** An independent test of clients' records under faults.

**How it showed.** After all nodes lost power, two of them halted for damage and waited for each other.

**Cause.** The last record of the store's manifest had never been flushed, and only some of its sectors were written. RocksDB bears a record that ends early, but not one with a hole.

**Fix.** The manifest is cut at its first bad record if some sector from there on is blank (`storage/src/durable/manifest.rs`). If anything had relied on what is cut,
the log finds the store too old or the store misses a file. That is still damage, and [the cut is undone](cut-of-a-manifest-deleted-files.md).

At first no sound record could follow the hole. An independent test of the core then showed that the flush of a memtable appends two with one sync.

**Test.** `a_torn_end_of_the_manifest_is_damage_only_if_it_had_been_flushed`, `a_hole_in_the_unflushed_end_of_the_manifest_is_cut_off_whatever_follows_it`.

**Cost.** The manifest's checksums are computed twice at a start.
