# A large transaction held advisory locks that it never took

**Found by.** An independent test.

**How it showed.** An import took 3,000 of them and filled twenty tables. Meanwhile `pg_try_advisory_lock` answered false for keys that nobody held.

**Cause.** Many locks on one index are replaced by their span, and the advisory ones were taken for a table's.

**Fix.** They never are. Their number is bounded instead.

**Test.** `no_number_of_locks_takes_an_advisory_one_that_was_not_asked_for`.

**Cost.** A transaction gets 53200 beyond 250,000. PostgreSQL's default has room for far fewer.
