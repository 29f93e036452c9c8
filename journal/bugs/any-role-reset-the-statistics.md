# Any role could reset the statistics of statements

**Found by.** Review of roles.

**How it showed.** `pg_stat_statements_reset()` succeeded for a role that cannot even read them.

**Cause.** It asked for no privilege.

**Fix.** Only the database's owner may call it.

**Test.** `tests/sql/rookery/hidden_values.slt`.

**Cost.** None.
