# A worker of `SKIP LOCKED` kept rows that it was not given

**Found by.** An independent test of the fix.

**How it showed.** In a split database, in about one round of three, where ten workers searched at once and some ended at once. Others then skipped free jobs. No release had it.

**Cause.** [A worker claims its own rows in the round in which it has reserved ones locked](../skip-locked-with-proof.md). If their holder had ended by then, it took those instead, and its own were left over.

**Fix.** A row that was free when it was offered, and has been claimed since, is skipped whatever has become of its holder. The partition remembers that for reserved rows. A row whose offered holder has ended is claimed without the arbiter.

**Test.** `a_worker_keeps_no_row_that_it_was_not_given_though_its_rivals_end_at_once`.

**Cost.** None. If a worker fails between its reservation and its claim, another can still be left with a row too many.
