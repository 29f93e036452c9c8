# A bad bit in a filter stopped every node, or every rebuild

**Found by.** An independent test.

**How it showed.** One bit in a file at a split's builder stopped all three nodes at every start. One in a follower's file kept another node from ever being rebuilt.

**Cause.** Files were verified with default options, under which RocksDB reads no partition of a filter. Taking them in does read those, and that failure was put down to the taker's own store, or to nobody. A leader in the second generation did not verify at all, and the scrubber only scanned rows.

**Fix.** Files are checked with options under which opening one reads all of its filter. Every leader verifies, and the scrubber opens each file so. A failure to open copied files counts against their sender. A committed file whose filter is damaged is written anew from its rows (S9), so a cluster that 0.3.0 left stopped starts again.

**Test.** `a_flipped_bit_in_a_filter_is_found_in_a_copy_and_in_the_store`, `pieces_with_a_damaged_filter_are_refused_ahead_and_taken_once_they_are_committed`.

**Cost.** A follower reads the filter and the index of each file of a split once more. A slow pass of the scrubber takes 80 ms longer for each file.
