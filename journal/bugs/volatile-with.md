# A volatile WITH query was reused for outer rows with equal values

**How it showed.** In `LATERAL (WITH w AS (SELECT gen_random_uuid(), users.team) ...)`, all users of a team got one uuid.

**Cause.** Its rows were kept for as long as the outer values that it reads were equal, as is right for a steady one.

**Fix.** Such a query also reads a slot that gets a new number for each run of the SELECT that it belongs to (`Binder::share`). So
it goes stale then, and so does all that was kept from it.

**Test.** `tests/sql/volatile.slt`.

**Cost.** It runs as often as in PostgreSQL. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, LATERAL, unions, VALUES, nested WITH and recursion. No difference.
