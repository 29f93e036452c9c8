# Giving every cursor images broke three other things

**Found by.** An independent test of [that fix](cancelled-write-destroyed-a-cursor.md).

**How it showed.** After CREATE INDEX, a STABLE function in an older cursor found no rows. DDL that PostgreSQL allows got 55006. With 80 idle cursors,
an UPDATE of 10 MB got 53200.

And after [the fix for a commit's timeout](timeout-limited-a-commit.md), `COMMIT; BEGIN` committed and then got 57014.

**Cause.** The build's entries had images, as if they were new rows, which a statement that built an index in a function had always suffered from. A
cursor held every table that it named, against every change. Each cursor copies each write. The timer ran on between statements.

**Fix.** A new index has no images, and cannot be read through a snapshot that has some of its table. A cursor holds the tables that it reads, against
the four commands that PostgreSQL refuses. All but four cursors are read ahead. The timer ends with its statement.

**Test.** `tests/sql/tables_in_use.slt`, `idle_cursors_do_not_multiply_the_memory_of_a_write`, and the test of that timeout.

**Cost.** None.
