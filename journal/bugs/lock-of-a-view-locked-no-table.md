# `LOCK TABLE` on a view stopped no writer

**Found by.** An independent test.

**How it showed.** It succeeded in every mode, and inserts into the view's table went on.

**Cause.** Only the view's own entry was locked.

**Fix.** It also locks the tables and views that the query reads, with their subtables, and checks each as the view's owner, or as the caller under `security_invoker`.

**Test.** `a_lock_on_a_view_keeps_writers_from_the_tables_that_it_reads`, `the_tables_beneath_a_view_are_locked_as_its_owner_or_its_invoker`.

**Cost.** Subtables are locked even where the view says `ONLY`.
