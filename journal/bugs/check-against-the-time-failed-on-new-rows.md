# A check against `now()` could not be added to a busy table

**Found by.** An independent test.

**How it showed.** Adding or validating `CHECK (at <= now())` got 23514, though no row ever broke it.

**Cause.** Rows that were written during the pass were tested by the change's own `now()`, which is earlier than theirs.

**Fix.** A new check that is not immutable takes the lock. `VALIDATE` goes beside the writers, and excuses the rows in its log, which their writers have tested (ONLINE-10).

**Test.** `large_tables::a_check_against_the_time_is_validated_beside_writers`.

**Cost.** Adding such a check stops the table's writers, as in PostgreSQL. Add it `NOT VALID`, and validate it.
