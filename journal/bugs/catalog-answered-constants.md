# The catalog answered constants where tools filter and join

**How it showed.** Prisma tells tables from indexes by `reltype > 0`, and so found no columns. Its 0A000 at `pg_get_functiondef` hid that. Reading every constant column of `pg_catalog` found more:
`relfilenode`, `opcmethod`, `attoptions`, `attstattarget`, and the collations of views' columns and indexes' expressions.

**Fix.** Row types are derived, so stored tables have them too. One takes its relation's oid, and its array that plus 2^30, which is past all oids that are drawn. Drawing new ones would have needed a migration of every catalog.
An expression now carries which collation it has, and not only whether that is "C", so a view's is found by binding it. Only a column's options are stored ([how](failed-index-refused-writes.md)).
One function checks an operator class, for CREATE INDEX and for ALTER COLUMN TYPE, and one an operator's schema.

**Test.** `row_types.slt` and `catalog_options.slt`, which also run on PostgreSQL. By hand, Prisma 6.16's `db push`, a second one, and `db pull` printed the same on both servers.
That was its WebAssembly engine, whose adapter had to be taught the type `name`, for PostgreSQL too.

**Cost.** `pg_type` has two more rows for each table and view. A view that an earlier build stored with `OPERATOR(public.>)` can be read, but must be created again before it can be dumped.

**Left.** `pg_proc` has only names and types. `UNLOGGED`, `REPLICA IDENTITY` and `CLUSTER ON` are still forgotten.
