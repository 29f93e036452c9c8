# A check called an extension's function that was revoked

**Found by.** An independent test of roles.

**How it showed.** A role could insert into a table whose `CHECK` compared `citext` by an operator that it had no `EXECUTE` on. PostgreSQL gives 42501.

**Cause.** A table's formulas are bound once for all roles, and [an extension's functions](revoke-missed-an-extensions-operators.md) were checked only while a statement was bound.

**Fix.** A table's writer lists those that its checks, domains, generated columns and indexes call. Each row that is written to their columns needs the privilege.

**Test.** `tests/sql/rookery/extension_privileges.slt`.

**Cost.** For roles other than the owner, one lookup for each such call and row.
