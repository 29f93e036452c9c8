# A database's log lacked DDL that had committed

**Found by.** An independent test.

**How it showed.** A `DO` that committed a drop and then failed left no line. A long comment hid the rest of a statement. A record that followed a torn line, here or in the audit log, could not be read.

**Cause.** Only a success was logged, and the text was cut by its position as it was written. A `DO` with the letters `temp` was left out as well. A line was appended without a look at the last.

**Fix.** A failure is logged if some of the statement may have committed, the cut goes by what is kept, and a torn line is ended first.

**Test.** `a_block_that_fails_after_a_commit_is_in_its_databases_log`, `logged_ddl_has_no_string_however_that_is_spelt`, `a_torn_line_takes_no_other_along`.

**Cost.** None.
