# A record's field was not rounded

**Found by.** An independent test of functions and triggers.

**How it showed.** A total over `numeric(8, 2)` fields of a `record` differed from PostgreSQL's.

**Cause.** A `record` kept its fields' types without their precision or length.

**Fix.** It keeps those of the query or the row that it was given.

**Test.** `tests/sql/loops_and_records.slt`.

**Cost.** None.
