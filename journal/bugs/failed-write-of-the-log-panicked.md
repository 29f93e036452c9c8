# A failed write of the log ended in a panic

**Found by.** An independent run of the black-box check.

**How it showed.** On a full disk a node logged a panic before it stopped, and the check failed for that.

**Cause.** After a failed write the engine seeks back, and panics if it cannot. [The poison](failed-write-of-the-log-was-outlived.md) refused that seek.

**Fix.** A seek changes no file, so it is not refused.

**Test.** `a_file_can_be_sought_in_after_a_failed_write_and_takes_no_other`.

**Cost.** None.
