# A WITH query that nothing reads ran before those that are read

**Found by.** An independent test of SQL.

**How it showed.** `WITH i AS (INSERT ... ON CONFLICT DO NOTHING), d AS (DELETE ... RETURNING *) SELECT * FROM d` left no row. And a STABLE trigger
saw the earlier rows of its own cascade.

**Cause.** Only a set operation ordered its writes. A cascade kept no images.

**Fix.** The unread ones always run last, in reverse. A cascade begins a statement if such a trigger may ask.

**Test.** `tests/sql/nested_writes.slt`.

**Cost.** None.
