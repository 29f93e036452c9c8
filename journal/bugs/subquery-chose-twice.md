# A subquery that chooses among ties was run twice, and rows were lost

**Found by.** An independent test of the planner.

**How it showed.** "The latest row of each customer" gave none, and a `DELETE` of duplicates removed none.

**Cause.** An `EXISTS` or `IN` with several conditions on the outer row was planned once as a set, to drive an index, and once as the real test. The
two plans broke ties differently, and a row had to pass both. A large `NOT IN` read its subquery up to three times in the same way.

**Fix.** A subquery is planned more than once only if it is *determinate*: it has no window, limit, `DISTINCT ON` or aggregate that depends on an
order, at any depth.

**Test.** `tests/sql/chosen_rows.slt`.

**Cost.** Such a subquery no longer drives an index of the outer table. A `NOT IN` over one, with a column that may be NULL, keeps its set in memory.
