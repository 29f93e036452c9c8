# An import of files synced the manifest before its folder

**Found by.** An independent reading of the code. It was not seen to happen.

**How it showed.** A power cut in a copy or a restore could leave a store that names a file which it lacks, and so does not open. All replicas of a restore import at the same moment.

**Cause.** RocksDB links the files and syncs its manifest. The folder was synced only after that.

**Fix.** The store's file system tells of each link, and the folder is synced after an import's last (`links.rs`).

**Test.** Every import asserts that it has done so. No test loses an unsynced link.

**Cost.** None: the sync has only moved.
