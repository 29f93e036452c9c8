# A body in RETURN or BEGIN ATOMIC was kept as it was written

**Found by.** Independent tests of applications and of backups.

**How it showed.** After a rename it read whichever table had taken the name, and its dates followed the caller's settings. A dump had it in quotes, so a restore, whose search path is empty, lost the rows of a table whose check called it.

**Cause.** It was treated as a quoted body is.

**Fix.** From format 8, each of its statements is kept as a view's query is (`BoundBody`). What it uses cannot be dropped or retyped under it, and `pg_get_function_sqlbody` gives it in today's names. One that an earlier release stored cannot be told from a quoted one, and stays as it is until it is created again.

**Test.** `tests/sql/bound_bodies.slt`, `each_holder_keeps_its_meaning_through_each_change` and `a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names`.

**Cost.** It needs format 8.
