# A locking cursor skipped the call of a function

**Found by.** An independent test.

**How it showed.** A cursor `FOR UPDATE` left out a row that its transaction had changed, and did not call its select list's function for it. PostgreSQL does, so a log lacked a row.

**Cause.** The lock step left such a row out, though the plan of a query whose functions may write tests for that itself, after the calls.

**Fix.** The lock step does so only where the plan has no such test.

**Test.** `tests/sql/volatile_cursors.slt`.

**Cost.** None.
