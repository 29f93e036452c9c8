# An update of a partitioned table deleted the children of its row

**Found by.** An independent test.

**How it showed.** A foreign key pointed at a table between the root and the leaves. An `UPDATE` of the root moved a row within that table, and the children got the key's `ON DELETE` action.

**Cause.** A move counted as a deletion for every key that points beneath the table which the statement names.

**Fix.** It gets 0A000, as in PostgreSQL.

**Test.** `tests/sql/partitioned_losses.slt`.

**Cost.** Such an update must name the table that the key points at.
