# After a power cut, a torn copy of an entry replaced the sound original

**Found by.** An independent test of disks.

**How it showed.** Power failed while the nodes copied their logs after a purge. Commits that had been synced long before were unreadable, and every node stopped at them.

**Cause.** A copy is many batches with one sync at its end. The engine's recovery checks the entries of the last batch alone.

**Fix.** Before the engine opens the log, every batch beyond the newest seal is checked, and the file is cut at the first torn one (`storage/src/durable/tail.rs`). The originals are still there, since files go only after a seal.

**Test.** `no_torn_copy_replaces_its_original`. `a_loss_of_power_at_any_step_keeps_every_finished_write` now has rewrites, and loses any of the unsynced sectors and deletions.

**Cost.** A start reads two files of the log once more, and syncs them.
