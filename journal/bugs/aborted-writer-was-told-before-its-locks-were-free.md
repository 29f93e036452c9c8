# A writer that a split had aborted was told so before its advisory locks were free

**Found by.** The simulator: a story that passed under its own seed failed under five of six others.

**How it showed.** `COMMIT` got 40001, and another session's `pg_try_advisory_xact_lock` just afterwards was still false.

**Cause.** The other partitions were told of the end by a notice, which the answer to the client could overtake.

**Fix.** From format 9, a commit that fails at the gate waits for them, for 250 ms at most. Other ends of a split transaction still send only the notice.

**Test.** `a_writer_that_a_split_aborts_keeps_its_advisory_lock_until_it_is_told`.

**Cost.** One round trip before such a 40001.
