# A damaged node deleted its newest files before it halted

**Found by.** An independent test of the fix of [torn manifests](torn-manifest-was-taken-for-damage.md).

**How it showed.** The last sector of a flushed manifest read as zeros. The node deleted two of its three table files, and then halted, saying that its files stay as they are.

**Cause.** The manifest was cut in place, and RocksDB deleted the files that only the cut records had named. The log shows that a cut was wrong only after that.

**Fix.** Before a cut, every file of the store gets a second link. If the store then proves damaged, they are put back (`storage/src/durable/manifest.rs`).
A first version moved them back one by one. An independent test killed the node in between, and lost some. Now the second links stay until all are back.
A second version put them back at each start. A test of that ran an earlier release in between, whose later files were then deleted. Now only a store that proves damaged is put back.

**Test.** `a_torn_end_of_the_manifest_is_damage_only_if_it_had_been_flushed`, `a_sound_store_is_not_put_back_to_an_undecided_cut`.

**Cost.** None.
