# A write that reached the bucket after its restore kept the backup for good

**Cause.** The bucket hung up on the write of a hold, and carried it out after the hold had been removed. Nothing told it from a live one.

**Fix.** A release first writes an empty `released-` file, beside which that hold counts for nothing. Each attempt has a hold of its own, so none is needed again.

**Test.** `a_hold_that_is_written_again_after_its_restore_keeps_no_backup`.
