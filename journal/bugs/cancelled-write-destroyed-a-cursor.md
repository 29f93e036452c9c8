# A cancelled write destroyed an older cursor

**Found by.** An independent test of locks.

**How it showed.** After a write under a savepoint had timed out, `FETCH` got 55000. And a table could be truncated or altered under its own
transaction's cursor, which PostgreSQL refuses.

**Cause.** A cursor was read to its end before each write, as a part of that write, and a cancel dropped it in mid-row.

**Fix.** Every cursor keeps before-images, and begins to read through them once there are some. It also holds its tables in use, so DDL on them gets
55006.

A cursor is still read ahead before DDL if it calls functions, and when its images have no room.

**Test.** `cursors::`, and `tests/sql/tables_in_use.slt`.

**Cost.** After its transaction has written one of its tables, a cursor reads row by row. A cursor's scan is spread over partitions at once only under
an aggregate.
