# Stored SQL changed its meaning

**Found by.** Independent tests of roles, functions, the planner and applications.

**How it showed.** A later `lower(varchar)` replaced the built-in function in indexes, checks, views and policies. A renamed label stayed in policies, triggers, domains, parameters' defaults and stored rows. After RENAME COLUMN a view, a policy or a trigger read another field of a function's row. A parameter's default date followed the caller's DateStyle. A policy's whole row lacked newer columns, a cast to an enum had its oid for a name, and a column under a trigger's WHEN could change its type.

**Cause.** Definitions are text. Each command listed by hand where that text lies, and each reader bound it with a path of its own.

**Fix.** `catalog/stored_sql.rs` has the one list of holders, and the rules. `Editor::pin` is the one way to make such text, and `bind/stored.rs` the one way to bind it. There, a function's name that is not pinned is a built-in one, which also mends what earlier releases stored. Dependencies, renames and relabelling go by the list, and find their places by binding the text. After a change to a row type, each text that may use it is bound again, and the change is refused if it would take other fields.

Qualifying built-in names as they are stored was the other way. It would have needed a migration of every catalog, and changed what `pg_get_viewdef` shows.

**Test.** `each_holder_keeps_its_meaning_through_each_change`, `a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names` and `tests/sql/stored_fields.slt`.

**Cost.** A change of a row type or a label binds the stored SQL that may use it; not measured.
