# A flipped bit in the log ended all purging on its node

**Found by.** An independent test of disks.

**How it showed.** The node stayed `up`, was not rebuilt, and kept the rows of every database that was purged from then on.

**Cause.** Nothing read an idle database's entries until a purge copied them. The engine then panicked, which ended only that thread.

**Fix.** The scrubber reads the log too, and so does a purge before it copies. Damage that upkeep finds raises the same alarm as damage to the store, so the node serves on until its peers can rebuild it (D11 in `storage/src/durable/log.rs`).

**Test.** `rot_in_an_entry_that_nobody_reads_is_reported_by_a_purge_or_by_the_scrubber`, `no_flipped_bit_makes_a_rewrite_panic_or_copy_something_else`.

**Cost.** A purge reads the log's live entries once more.
