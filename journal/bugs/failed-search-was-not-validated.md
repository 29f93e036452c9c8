# A statement with SKIP LOCKED that failed showed half of a transaction

**Found by.** An independent test of locks.

**How it showed.** Between two fetches, one statement inserted a row before the cursor and one after it. The next fetch gave the second, and then ran into a division by zero.

**Cause.** Searches were validated only before an answer that was no error.

**Fix.** They are also validated before an error, which becomes 40001 if a row was missed. After a limit or a timeout nothing more may be read, so the rows of that batch are not sent.

**Test.** `a_failing_cursor_that_skips_locked_rows_shows_no_half_of_a_transaction`.

**Cost.** Such an error comes later by one more read of the range.
