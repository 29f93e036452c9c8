# A flipped bit in the store's manifest made a node spin at its start

**Found by.** An independent test of disks.

**How it showed.** The process took a whole core, logged nothing and was never rebuilt.

**Cause.** RocksDB does not return from a record of the manifest whose kind is one of those for recycled logs.

**Fix.** The kinds are checked before the store is opened (`storage/src/durable/manifest.rs`), and an unknown one is damage.

**Test.** `a_record_of_the_manifest_that_is_of_no_known_kind_is_damage`.

**Cost.** The manifest is read twice.
