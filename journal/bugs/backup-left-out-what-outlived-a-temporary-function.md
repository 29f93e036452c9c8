# A backup left out an index that outlived a temporary function

**Found by.** An independent test.

**How it showed.** A later moment had that index, valid and empty. A unique key was admitted twice, and a materialized view had no rows.

**Cause.** A backup left out all that would go with the temporary objects at its instant. A replay judges by the catalog of its own moment.

**Fix.** Only temporary tables are left out, and a restore drops the rest. A replay over an earlier format's backup is refused if it would need such rows.

**Test.** `a_moment_has_the_rows_of_what_depended_on_a_temporary_function_when_it_was_backed_up`.

**Cost.** None.
