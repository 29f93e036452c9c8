# A cascade deleted a row that its own statement had just written

**Found by.** An independent test of constraints.

**How it showed.** `WITH gone AS (DELETE FROM a WHERE id = 2) UPDATE b SET a = 2` answered `UPDATE 1`, and the row was gone. PostgreSQL gives 23503. `MERGE` did the same.

**Cause.** A child whose parent existed when it was written was not checked again.

**Fix.** If another part of the statement may cascade, the check is queued for its end, in order with the cascades.
An independent test found that the first fix missed grandparents and updated keys, and gave a false 23503 for a row that was gone, by looking at its siblings.

**Test.** `tests/sql/late_checks.slt`.

**Cost.** For the rest of that transaction, each child under a cascading key is checked twice.
