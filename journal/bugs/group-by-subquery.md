# A subquery that was written twice was not one key

**How it showed.** `SELECT EXISTS (...) ... GROUP BY EXISTS (...)` failed with 42803, and DISTINCT with ORDER BY likewise.

**Cause.** A subquery is planned as soon as it is bound, and equalled only itself. And a key that is computed beforehand was
recognized only as a whole output.

**Fix.** Under GROUP BY or DISTINCT, subqueries whose trees are equal but for positions are equal. A key is replaced wherever it
is a part of an output, HAVING or a window.

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** None that was measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, about 20 queries. `array_agg(DISTINCT (subquery) ORDER BY (subquery))` was
still refused, and is mended. A key whose columns are qualified otherwise than in the output got 42803, and now gets 0A000. A subquery that reads nothing and is a key of a grouping
set was blanked within a larger expression too; it now counts as a constant (`repeated_keys.slt`).
