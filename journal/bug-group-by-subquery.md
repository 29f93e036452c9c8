# A subquery that was written twice was not one key

**How it showed.** `SELECT EXISTS (...) ... GROUP BY EXISTS (...)` failed with 42803, and DISTINCT with ORDER BY likewise.

**Cause.** A subquery is planned as soon as it is bound, and equalled only itself. And a key that is computed beforehand was
recognized only as a whole output.

**Fix.** Under GROUP BY or DISTINCT, subqueries whose trees are equal but for positions are equal. A key is replaced wherever it
is a part of an output, HAVING or a window.

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** None that was measured.
