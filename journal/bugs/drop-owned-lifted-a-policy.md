# DROP OWNED lifted a policy of another's table

**Found by.** An independent test of the fixes for roles.

**How it showed.** A member of a group ran `DROP OWNED BY` that group, and then read the rows that its restrictive policy had hidden.

**Cause.** The statement changed the policies of every table, whoever owned it.

**Fix.** It changes only those of tables that its caller owns.

**Test.** `tests/sql/rookery/drop_owned_policy.slt`.

**Cost.** None.
