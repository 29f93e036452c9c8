# CASCADE dropped columns where PostgreSQL drops a check or a field

**Found by.** An independent test of functions and migrations.

**How it showed.** `DROP FUNCTION ... CASCADE` of a function in a domain's check, or `DROP TYPE ... CASCADE` of the type of one field, dropped every column of the domain or the composite type.

**Cause.** The check and the attribute were no objects of their own, so the whole type went.

**Fix.** Both are. Every table that holds a type which loses an attribute is written again without it, at any depth (`conform_values`).

**Test.** `tests/sql/cascades.slt`.

**Cost.** Dropping an attribute in this way rewrites those tables.
