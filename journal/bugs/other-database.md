# The database in a name of three parts was ignored

**How it showed.** `DELETE FROM staging.public.orders` emptied this database's table. So with any query or write, and with
`setval('staging.public.s', 1)`.

**Cause.** Only statements that change the schema checked it.

**Fix.** `Names` knows the database, and relations, columns, types, functions and `regclass` all refuse another with 0A000. Text
that the catalog keeps is not checked again, since a restored database has another name.

**Test.** `tests/sql/qualified_names.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, some 40 kinds of statement. `DROP TYPE`, `ALTER TYPE` and `OPERATOR()`
still ignored the database. They are mended, and in `qualified_names.slt`.
