# A WITH query that was mentioned twice ran twice

**How it showed.** Two mentions of a query with `row_number()` ranked ties differently, so a statement that removes duplicates
deleted the row to keep.

**Cause.** The first mention was inlined, before the binder knew of a second. A condition that was pushed into it picked another
index.

**Fix.** The mentions are counted in the parse tree first. A query with more than one is shared by all, as in PostgreSQL, unless
it says `NOT MATERIALIZED`.

**Test.** `tests/sql/with_mentions.slt`.

**Cost.** Conditions no longer reach the indexes beneath such a query, so it may read and lock more. Planning a statement with
WITH walks its tree once more. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, mentions through other WITH queries, set operations, RETURNING and MERGE.
The fix took the target of an INSERT for a second mention of a query with its name, so a condition no longer came before a division by zero. That is mended
(`with_mentions.slt`); so is a name that an inner WITH hides, which had the same effect. The mentions of a NOT MATERIALIZED query may still break ties differently.
