# UPDATE OF fired for another column, and missed a generated one

**Found by.** Independent tests of locks and of applications.

**How it showed.** A trigger on one column fired for the column 59 places on. One on a generated column did not fire when a BEFORE trigger changed its
input, and such a column did not take up a replaced function.

**Cause.** The columns that an update sets were kept as a lock's set, in which columns share bits. A generated column counted as set only if the
statement set an input.

**Fix.** They are kept by their ids. As in PostgreSQL, every generated column is set once the table has a BEFORE UPDATE trigger for rows.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** None.
