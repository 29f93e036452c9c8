# A constant key of a grouping set was blanked wherever it was written

**How it showed.** In `SELECT 'all', coalesce(region, 'all') ... GROUP BY ROLLUP (1, region)`, the second `'all'` was NULL too.

**Cause.** Every expression that equals a key was replaced by the key as its set shows it.

**Fix.** A constant is replaced only in the output that the clause names, and as a key of ORDER BY, DISTINCT ON or a window.

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, 13 queries, and found a sibling: two columns of a subquery that hold the
same were one key, so `ROLLUP (a, b)` never blanked `b` alone. Under grouping sets each now has a slot of its own (`repeated_keys.slt`).
