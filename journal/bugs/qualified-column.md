# schema.table.column found a nearer view or subquery of that name

**How it showed.** `DELETE FROM s2.users WHERE EXISTS (SELECT FROM s.users WHERE s.users.id = s2.users.id)` deleted every row, if
`s.users` was a view.

**Cause.** Only tables knew their schema, and anything else matched any schema. A table also matched under an alias.

**Fix.** Every relation without an alias knows its schema, and such a match comes first at any level. Only if there is none is a
subquery or an alias still taken, since stored views may rely on that.

**Test.** `tests/sql/qualified_names.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, subqueries, aliases, WITH queries and functions that have a table's name.
A valid query always meant the same. `schema.alias.column` is still accepted where nothing else has that name.
