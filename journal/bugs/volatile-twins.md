# Two volatile calls that were written alike became one

**How it showed.** `SELECT DISTINCT gen_random_uuid() AS public_id, gen_random_uuid() AS secret` gave the same value twice. So did
twins in ORDER BY or GROUP BY, within window functions and within set-returning functions.

**Cause.** Keys and calls are recognized by their expressions, and equal ones were computed once.

**Fix.** Volatile outputs that are each a key are told apart first. A window or set-returning call with volatile arguments stands
for an earlier one only outside the select list. As in PostgreSQL, a twin that is not a key itself still shows the key's value.

**Test.** `tests/sql/volatile.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, twins under ORDER BY, GROUP BY, DISTINCT ON, UNION, aggregates, windows
and subqueries. No difference.
