# A writer that had been overtaken could not commit, though the reader had ended

**How it showed.** `COMMIT` got 40001 every time, if a query had read around the transaction at an anchor where it had only locked a row, or while its session waited for an advisory lock.

**Cause.** An overtaken writer must certify, or its commit is refused. A split transaction certified only where it had written, but its anchor always prepares. And certifying was skipped for a transaction that
had not waited, though a session's advisory lock is waited for by another transaction.

**Fix.** A whole transaction that has written always certifies. A split one certifies at its anchor too, and also if its session has asked for an advisory lock. That only adds waits
for readers, and the check that refuses an uncertified commit is as it was.

**Test.** `a_writer_commits_once_the_query_that_overtook_it_has_ended`.

**Cost.** A commit that writes takes the leader's mutex once more, and on a split tenant one that has asked for an advisory lock spends one more round. Not measured.

**Attacked.** An independent review read the fix, and found one more writer that did not certify: [one that went ahead of the query](bounded-waits-aborted-too-much.md) with `SKIP LOCKED`.
