# A cursor with SKIP LOCKED saw half of a transaction

**Found by.** An independent test of locks.

**How it showed.** Between two fetches, one statement inserted a row before the cursor and one after it. The cursor gave the second, and its transaction committed.

**Cause.** A search that is its transaction's only statement is not validated, and a cursor counted as that however many fetches it took.

**Fix.** A search that goes on after its client has been answered is validated before the next answer. That holds for a portal with a row limit too.

**Test.** `a_cursor_that_skips_locked_rows_sees_no_half_of_a_transaction`.

**Cost.** Each such fetch reads again all that the cursor has passed. Not measured.
