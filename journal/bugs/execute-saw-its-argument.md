# EXECUTE saw what its argument wrote

**Found by.** An independent test of drivers.

**How it showed.** `EXECUTE p (bump())` read the row as `bump` had left it.

**Cause.** The arguments ran as a statement of their own.

**Fix.** Images are kept from before the arguments, and a query reads through them. A write sees the new rows, as it does in PostgreSQL after a
function in PL/pgSQL.

**Test.** `tests/sql/nested_writes.slt`.

**Cost.** None.
