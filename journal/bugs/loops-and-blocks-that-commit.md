# Loops and nested blocks that end their transaction differed from PostgreSQL's

**Found by.** An independent test.

**How it showed.** A loop over a write's `RETURNING` went on after a ROLLBACK, with rows of a write that was undone. A loop's cursor was gone after a COMMIT. A `DO` within another could not commit.

**Cause.** Every loop's rows were kept alike, as a list. Only a `CALL` passed on the right to commit.

**Fix.** Such a loop gets 55000. A loop's cursor is opened again with the rows that it had left, and any move but forward gets 0A000. A nested `DO` is a call, from format 15 on.

**Test.** `tests/sql/procedures_that_commit.slt`.

**Cost.** None.
