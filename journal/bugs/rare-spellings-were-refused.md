# Rare spellings of intervals and text search vectors were refused

**Found by.** The list of known differences.

**How it showed.** `'ago 1 day'::interval` got 22007, and `'a:1dc'::tsvector` got 42601. PostgreSQL 15 reads both.

**Cause.** `ago` was looked for only at the end, and only one weight after a position.

**Fix.** `ago` may stand before any field. The weight `D` may be followed by another.

**Test.** `tests/sql/corner_values.slt`.

**Cost.** None.
