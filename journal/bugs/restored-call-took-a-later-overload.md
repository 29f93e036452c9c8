# A restored call took a later overload

**Found by.** An independent test of stored definitions.

**How it showed.** After a dump and a restore, a call of a variadic function or of an extension's function went to an overload that had been added later. In a check, that refused the table's rows.

**Cause.** A dump cast the arguments only of the tenant's own functions, and left variadic ones spread. A call with a schema preferred any of the tenant's functions to the extension's.

**Fix.** Where a function has a namesake, a dump writes `VARIADIC ARRAY[...]`, and casts the arguments of an extension's function too. A call with a schema chooses among both.

**Test.** A schema of `a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names` for each.

**Cost.** None known.
