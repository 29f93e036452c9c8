# Settings were accepted out of range

**Found by.** The list of known differences.

**How it showed.** `SET work_mem = '1kB'` succeeded, and a function with that clause made a dump that PostgreSQL refuses.

**Cause.** Settings that change nothing had no bounds. A first fix was undone, since functions that had stored such a value failed at each call.

**Fix.** They have PostgreSQL's bounds. A stored value beyond them is passed over by a call, and left out of the catalog and so of a dump.

**Test.** `tests/sql/kept_clauses.slt`.

**Cost.** A client that sets such a value gets 22023, as from PostgreSQL.
