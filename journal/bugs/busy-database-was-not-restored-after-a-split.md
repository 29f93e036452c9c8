# A busy database could not be restored after a split or a merge

**Found by.** An independent test of backups.

**How it showed.** After a split, 830 commits deleted 2.2 GiB of index entries. `--at latest` then failed with "too many rows were deleted", after taking a node to twice its memory. Nothing had warned of it.

**Cause.** The logs were replayed one after another, so a floating row's delete at one partition could follow its insert at another. To prevent that, the restore kept every deleted floating key in memory, and gave up at 1 GiB.

**Fix.** The logs are [merged by timestamp](../reading-commits-in-order.md), in 32 MiB. Where no order is known, the deleted keys are staged in the store. A backup now also follows each split and each merge.

**Test.** `a_busy_database_is_restored_across_a_split_in_bounded_memory`, the model in `commits/src/model.rs`, and the simulator's `backups/replays.rs`.

**Cost.** Such a replay reads the logs twice, as before. Each split or merge costs one backup.
