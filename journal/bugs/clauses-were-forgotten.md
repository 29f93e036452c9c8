# Clauses were forgotten, and contradictions accepted

**Found by.** PostgreSQL's regression scripts, and `make compare`.

**How it showed.** A dump lacked `UNLOGGED`, `REPLICA IDENTITY`, `CLUSTER ON` and `NO INHERIT`. Contradictory options were accepted. A retyped foreign key kept its turn. `RETURN` within `BEGIN ATOMIC`, `LIKE` a composite type and `row.function` gave misleading errors.

**Cause.** The catalog had no place for those clauses, and the rest was never checked.

**Fix.** From format 9 a table keeps them, under PostgreSQL's rules. The others act as there, but for `row.function`, which never worked and gets 0A000.

**Test.** `tests/sql/kept_clauses.slt`.

**Cost.** A logged table can no longer be given a key to an unlogged one.
