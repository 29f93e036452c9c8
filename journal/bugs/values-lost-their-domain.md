# Values lost their domain

**Found by.** Independent tests of the planner and of functions, and the list of known differences.

**How it showed.** Views and `CREATE TABLE AS` had the type beneath a domain, so the copy took what the domain forbids. A `NOT VALID` check refused a value that was only copied. `#=` on a whole row checked no domain, and `pg_typeof` of such a row was `record`.

**Cause.** An expression knew only the type that it is computed in.

**Fix.** It also carries its declared type, as it does its collation, by PostgreSQL's rule: only where all branches agree. What has the domain already is not checked again. A field of a row still is: the first fix trusted those, and an independent test stored a bad value through the literal of a row.

**Test.** `tests/sql/declared_types.slt`.

**Cost.** Tables that an earlier `CREATE TABLE AS` made keep the bare type.
