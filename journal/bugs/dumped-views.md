# pg_dump failed on views, or gave back other ones

**How it showed.** Once a table had gained a column, a view that grouped by its key stopped the dump, and a plain one could no longer be written through. A view was restored before
the key that it needed. A table was not qualified if a WITH query had its name.

**Cause.** A table that had changed was replaced by a subquery of its old columns, which has no key. Names were matched in the text, without their scopes. `pg_depend` did not list the key.

**Fix.** The binder says what each name in the text is (`bind/mention.rs`). A source gets its old names back as column aliases, and each `*` is written out (`system/view.rs`).
So are `(t).*` and `(t).column`. Only the alias of a join, or a field of a whole row that was passed on, still takes a subquery. The result is bound again, and if it has other sources or types, that is 0A000 and not NULL.

**Test.** `dumps::what_a_dump_restates_means_what_it_did`.

**Cost.** Reading `pg_depend` binds each view that has a GROUP BY. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, about 35 views through renames, new and dropped columns and a dump, and
restated the queries of `tests/sql` as views over changed tables. It found three faults. `schema.table.column` became `table.column`, which a nearer relation of that name
captured, so **the restored view gave other rows**. Two tables of one name got the same alias, and a whole row beside any join alias was refused; both stopped the dump.
Each reference now knows its source, which gets a name of its own where needed, and only the sources within an aliased join become subqueries. The test has all three.
Still 0A000: the whole row of a changed table that is itself within an aliased join, or whose changed fields are taken from that row after a subquery has passed it on.

A second review restated 15 views over tables of one name after each of seven renames and additions. None gave other rows, and one was
refused as described above.
