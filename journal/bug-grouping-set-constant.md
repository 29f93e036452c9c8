# A constant key of a grouping set was blanked wherever it was written

**How it showed.** In `SELECT 'all', coalesce(region, 'all') ... GROUP BY ROLLUP (1, region)`, the second `'all'` was NULL too.

**Cause.** Every expression that equals a key was replaced by the key as its set shows it.

**Fix.** A constant is replaced only in the output that the clause names, and as a key of ORDER BY or DISTINCT ON.

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** None.
