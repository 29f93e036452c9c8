# REVOKE missed the functions of an extension

**Found by.** An independent test of roles.

**How it showed.** After `REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA`, any role could still call `similarity` or `crypt`.

**Cause.** They are built in, and only entries of the catalog had privileges.

**Fix.** From format 9 each can have them under its oid in `pg_proc`, and a dump carries them. Until then the revocation gets 0A000. [Operators followed](revoke-missed-an-extensions-operators.md).

**Test.** `tests/sql/rookery/extension_privileges.slt`.

**Cost.** None.
