# A volatile subquery in FROM ran once for all outer rows

**How it showed.** A correlated subquery that builds a random token gave every row the same one. So did each round of a recursion.

**Cause.** A volatile relation was hashed wherever it was repeated, so that a join would see one set of rows. The hash table
lasted for the whole statement.

**Fix.** Only the inner side of a join is hashed for that reason, and each run of the join forgets the table (`Join::drawn`).

**Test.** `tests/sql/volatile.slt`.

**Cost.** It runs as often as in PostgreSQL. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, about 20 joins and subqueries. Three differed, each where PostgreSQL's own
plan decides how often a call runs.
