# Dumps were out of order, or meant something else

**Found by.** Independent tests of functions and of backups.

**How it showed.** A domain or a function came before the sequence in its default, so tables were missing after a restore. After a function was renamed, a restored view failed and a restored policy showed every row. A restored view called an overload that had been added later.

**Cause.** `pg_depend` listed the holders of SQL by hand. A call was shown under the function's present name, with no alias for what was called after it, and without the casts of its arguments.

**Fix.** `pg_depend` goes by the one list of stored SQL. Before such text is shown, `system/explicit.rs` writes out the aliases, casts and schemas that a session needs to read it the same way.

**Test.** `a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names` and `each_holder_keeps_its_meaning_through_each_change`.

**Cost.** Showing a definition binds it once more.
