# A parameter named `tableoid` was taken for the system column after the upgrade

**Found by.** An independent test.

**How it showed.** An SQL function from 0.2.0 that had counted one row counted none.

**Cause.** A body is bound anew, the column is new, and a column comes before a parameter.

**Fix.** A body does not say when it was written, so the bare name gets 0A000 where it could be either. A client's subquery now takes its own system column before an outer column, as in PostgreSQL.

**Test.** `views_that_were_made_for_a_wider_nullif_keep_it_and_a_parameter_is_no_system_column`, and `corner_answers.slt`.

**Cost.** Such a function must qualify the name.
