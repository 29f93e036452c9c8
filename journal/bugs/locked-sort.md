# ORDER BY with FOR UPDATE gave the last row that was scanned

**How it showed.** `ORDER BY (SELECT ...) LIMIT 1 FOR UPDATE` gave another row, and a DELETE around it deleted that one. So did
`ORDER BY random()`, and a view's computed column.

**Cause.** The planner leaves a claimed table's columns for a lock step to read after the sort, unless the scan meets the claim
itself. A scan does that if it has the order that it is asked for. A sort whose key is computed, or that lies above another sort,
asks it for none. So there was no lock step, and the sort carried no columns.

**Fix.** A stage that does not pass the wanted order down also says that rows do not go straight to the lock (`Planner::stage`).

**Test.** `tests/sql/locked_sorts.slt`.

**Cost.** Such a query reads each row that it returns twice. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, about 25 locking queries: views, nested sorts, joins, LATERAL, WITH TIES,
every strength of lock, and a cursor. All gave the same rows.
