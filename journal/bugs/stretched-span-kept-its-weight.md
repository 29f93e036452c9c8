# A rollback of a load of text keys stopped the node

**Found by.** An independent test.

**How it showed.** `ROLLBACK TO` after 70,000 ascending keys, of which the last was longer, panicked under the leader's mutex. A range could also stay locked after its transaction had ended.

**Cause.** A span's weight depends on the length of its keys, and stretching it did not count that again. So more was taken off than had been added. A class whose weight came to zero was forgotten, and its ranges with it.

**Fix.** One function changes a class's weight, also for a span that is stretched.

**Test.** `a_span_that_was_stretched_to_a_longer_or_a_shorter_key_is_undone_and_freed`. `no_sequence_of_rollbacks_frees_a_write_that_stands_or_a_read` now has keys of several lengths, and counts after each step.

**Cost.** None.
