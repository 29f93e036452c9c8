# A manifest that a power cut had torn was taken for damage

**Found by.** An independent test of clients' records under faults.

**How it showed.** After all nodes lost power, two of them halted for damage and waited for each other.

**Cause.** The last record of the store's manifest had never been flushed, and only some of its sectors were written. RocksDB bears a record that ends early, but not one with a hole.

**Fix.** The first bad record is cut off if its part of some sector is blank, and no sound record after it may name a file (`storage/src/durable/manifest.rs`). If anything had relied on it,
the log finds the store too old or the store misses a file, and that is still damage. So is a hole before a record that may name a file.

At first no sound record at all could follow. An independent test of the core then showed that the flush of a memtable appends two, of which the second is too small to name a file.

**Test.** `a_torn_end_of_the_manifest_is_damage_only_if_it_had_been_flushed`, `a_hole_in_the_manifest_is_cut_off_unless_a_record_after_it_names_a_file`.

**Cost.** The manifest's checksums are computed twice at a start.
