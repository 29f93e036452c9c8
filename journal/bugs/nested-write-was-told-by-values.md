# A statement wrote a row that its own function had written

**Found by.** An independent test of functions.

**How it showed.** An UPDATE, a DELETE, a MERGE or an upsert went on with a row that its function or trigger had changed in other columns, or written
as it was. A cursor FOR UPDATE gave such a row. PostgreSQL refuses, or leaves it out.

**Cause.** Whether a row had been written was told by comparing values, since a before-image outlasts a rollback.

**Fix.** An image names the era of its write, and the transaction knows which eras were undone.

**Test.** `tests/sql/nested_writes.slt`.

**Cost.** Eight bytes for each image.
