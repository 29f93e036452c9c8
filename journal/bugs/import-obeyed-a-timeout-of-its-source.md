# An import never ended under a timeout of its source

**Found by.** An independent test of the operator's tools.

**How it showed.** With `transaction_timeout` set at PostgreSQL 18, a table whose copy took longer was copied again and again.

**Cause.** The import cleared only the timeouts that every version has.

**Fix.** It also clears that one and `idle_session_timeout`, where they exist.

**Test.** `no_timeout_of_the_source_limits_an_import`, which has the second, since PostgreSQL 15 lacks the first.

**Cost.** None.
