# pg_catalog without storing it

**Problem.** Drivers, ORMs, psql and pg_dump all query PostgreSQL's catalog, in SQL that nobody can
list beforehand. An idle tenant may cost 16 KiB, so it cannot have hundreds of catalog rows of its own.

**Options.** Only the last was built.
- Recognising each client's query text works until that client's next release.
- Real tables that DDL keeps in step could be indexed, but are a second copy of the schema, for every tenant.
- **Chosen:** each table is a function of the decoded catalog, and gives its rows one relation at a
  time to the ordinary planner and executor. There is no index: a query for one table reads them all.

With 500 tables of ten columns and three indexes, one run each on a busy machine, client start-up included:

| | PostgreSQL 15 | Rookery |
| --- | --- | --- |
| `\d t250` | 0.07 s | 0.17 s |
| `\dt` | 0.07 s | 0.08 s |
| SQLAlchemy's reflection of all, time in queries | 0.19 s | 0.49 s |
| `pg_dump --schema-only` | 0.48 s | 1.36 s |

I expected the correlated subqueries in those to be quadratic, and planned a cache. None was needed.

**Serializable with DDL.** Every change of the schema locks the catalog's head, so a statement that
reads the whole catalog read-locks the head. Tables that no DDL alters, such as `pg_type`, take no
lock, and `'t'::regclass` locks only that relation, so `nextval('s')` does not wait for unrelated DDL.

That lock alone was not enough, and my first test, in which both sides ran DDL, passed anyway. A reader
gives way to a writer, and when it later writes, what it read is compared with the present. It had
"read" only that the head exists, which never changes; so it could miss a new table, and then write a
row that the table's creator had missed. Every statement relied on its tables' entries in the same way.
Now a statement reads the entry's cell, and every change of the schema advances the head.

**Expressions are spelled from the tree.** Migration tools parse `'new'::character varying` and
`nextval('s'::regclass)`, and the catalog keeps expressions as they were written. The bound form would
not do, since it folds constants and drops casts that cost nothing. So the parse tree is walked, and the
binder asked for each node's type. That is quadratic in depth, so it has a limit.

**A view's text has the names of the day it was made.** `pg_get_viewdef` replaces each source that has
since changed with a subquery that restores those names. It is correct, and does not look like PostgreSQL's.

**A wrong guess.** I expected a restored dump to describe itself as its source did. PostgreSQL's own
does not: `state IN (...)` on a `varchar` comes back with its casts moved. The test compares restores.
