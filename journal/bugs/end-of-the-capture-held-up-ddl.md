# Dropping the last slot held up all DDL

**Found by.** An independent test.

**How it showed.** `CREATE TABLE` waited without a bound while any writer of a published table was open.

**Cause.** The capture is ended in the background. That kept the entry on which all DDL of tables relies, while it tried again and again for the published tables.

**Fix.** A switch of the capture takes that entry together with the tables, and gives it up with them.

**Test.** `a_table_is_made_while_the_end_of_the_capture_waits_for_an_idle_writer`.

**Cost.** None.
