# A node outlived a failed write of its log, and could not open the log again

**Found by.** An independent test of disks.

**How it showed.** One fsync failed during the cleanup after a purge. The node stayed `up` and acknowledged commits, and at its next start found its log corrupt.

**Cause.** The cleanup begins new files of the log, on a thread whose panic or error ended nothing. The engine went on in the old file beside the half-made new one, and recovery allows unused room only in the last file.

**Fix.** The first change to the log's files that fails poisons the log, whoever made it, and the node stops (D10 in `storage/src/durable/log.rs`). A panic on any thread ends the process, unless the work asked to be contained.
A log that was left in that state now opens. What no seal vouches for is written again at each start, since after a failed fsync the kernel shows bytes that it will never write.
The engine also panicked if entries were replaced while it copied them, so such a write now waits (D12).

**Test.** `whichever_call_fails_the_log_opens_again_with_every_finished_write`, `a_log_that_went_on_in_its_old_file_after_a_failed_rotation_opens`, `entries_can_be_replaced_while_they_are_being_copied`, `a_panic_on_a_thread_that_nobody_watches_ends_the_process`.

**Cost.** A node stops where it used to go on. If a new leader replaces entries while the log is copied, that node's log waits for the copy.
