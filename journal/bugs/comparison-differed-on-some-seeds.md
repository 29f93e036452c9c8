# make compare differed on some seeds

**Found by.** `make compare`, on three known seeds and on 12 of 200 new ones.

**How it showed.**
- 42P22 where PostgreSQL compares nothing: beside a condition that is always NULL (7300011), after a NULL in a row (8100105), in a sort that never runs (8100069), and for arrays and whole rows.
- 42501 from a `DO UPDATE` whose `WHERE` left a hidden row alone (8100077).
- A change of a foreign key that failed on only one side (7300048, 8100028).
- 42P22 from one row of a write, where PostgreSQL first met 23505 at another (7100001).

**Cause.** The first were raised while binding, or by terms that need not be computed. The second held the row against the policies before any `WHERE`.
The third is PostgreSQL's own fault. Under `FORCE ROW LEVEL SECURITY` it checks a key against only the rows that the owner sees, so it refuses a sound key and accepts an orphan. Rookery stored no orphan.
In the last, both answers are right.

**Fix.** A conflict of collations fails when two texts meet. A `WHERE` that does not read the hidden row comes first.
The comparison lifts the policies while PostgreSQL checks a key, and counts 42P22 among the errors that a row can give. It ends a run where PostgreSQL has shown a hidden row to that `WHERE`, which Rookery refuses on purpose.

**Test.** `tests/sql/own_orders.slt`, and those seeds.

**Cost.** None.

**Seed 35 was PostgreSQL 15's fault.** `SELECT c FROM t WHERE c = 1 GROUP BY CUBE (c) ORDER BY c DESC LIMIT 1` gives 1 on 15.18, whose plan has no sort, and NULL on 18.6 and here.
The seed's `UPDATE` changes 3 rows on 15.18 and none on 18.6. It changes none on 15.18 too if the column is written `coalesce(c)`.
So PostgreSQL is now asked for the outputs of grouping sets in that way. Rookery gets the statement as before, and no answer is excused.

**Two excuses were too wide,** as an independent reader found. A run now ends at an upsert only if PostgreSQL shows, in a trial that is rolled back, that it meets a hidden row.
42P22 stands for another error only in a write that may have several rows.

**Seed 73 had two right answers.** `DISTINCT` chose between `A` with and without padding, which were both among the rows. Padding is now left out where rows are merged and PostgreSQL says that the column has no fixed width.

**Seed 23 still differs.** [Its first needless 42P22](constant-column-did-not-spare-a-comparison.md) is mended. At a later query, PostgreSQL takes an `OR` into the barrier view, and that leaves no rows to compare. Rookery tests it outside.
An excuse for any statement that names such a view was too wide, and was taken out. A narrower one, that PostgreSQL fails the same statement under another plan, was built and does not apply: it never does. Still to try: let `AND` and `OR` of leakproof tests pass a barrier.
