# The directories that a frozen cluster had left were not taken for old

**How it showed.** On real processes, in a review of [the fix for test beds](bug-test-bed-made-its-original-look-old.md). All nodes are frozen and copied, the copies start at other addresses of the same machine, and the originals are killed.
The copies commit, and are stopped. Started on the old directories, the cluster then served without that commit, in silence. f7406d8 had waited.

**Cause.** An original that still held the lock on its stamp was taken to be running, and its copy for a test bed. Copies of a whole cluster never meet their originals' peers, so nothing corrected that.

**Fix.** The displaced stamp counts only once the original itself has renamed it, which shows that it ran beside its copy (`node/src/proof.rs`). It also says so in its log.

**Test.** `an_original_that_stood_still_from_before_its_copy_started_until_it_was_killed_is_old`.

**Cost.** Each node looks for that file five times a second. Not measured. An original that is killed within a fifth of a second of its test bed's start waits for `fleet forget`.
One that did run beside its copies is still not old: it served without their commits before its restart too.
