# DROP OWNED revoked another's grant

**Found by.** An independent test of roles.

**How it showed.** Any member of a group could take from the whole group what others had granted it.

**Cause.** Every grant to the named roles was removed, whoever had made it.

**Fix.** A grant goes only if the caller owns the object, or has the privileges of the grantor.

**Test.** `tests/sql/drop_owned.slt`.

**Cost.** None.
