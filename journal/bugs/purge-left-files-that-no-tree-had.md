# A purge left rows in files that no tree had, and keys in the manifest

**Found by.** An independent test, and a test of the store that failed by chance.

**How it showed.** A purge of a large database that had just been written left up to tens of megabytes of its rows in a file, for six hours. The manifest kept the first and the last key of every file. A copy on its way to another node stayed for 30 s.

**Cause.** RocksDB forgets what a compaction has written for a tree that is dropped meanwhile. Shredding rewrote only the shared tree, and was called done without a look at the disk.

**Fix.** A range waits until its owner has no tree and no folder of files in passing, which now have the owner in their names (SHRED-3). Its files and the log are rewritten, a new manifest is begun, and it is done once a listing shows no file that no tree has (SHRED-4). Any dropped tree starts the same search. A replica that comes back forgets that it was shredded.

**Test.** `a_range_is_shredded_only_once_no_copy_stray_file_or_manifest_has_it`, `no_file_or_descriptor_has_a_row_of_a_small_large_split_moved_or_restored_database`, and `an_erased_owners_files_go_once_no_snapshot_has_them`, unchanged.

**Cost.** One more flush and a new manifest for each round of shredding. On a busy node it is done only when the compactions that were running have ended.
