# A relation could be dropped while a default or a check named it

**How it showed.** After `DEFAULT 'audit'::regclass`, `DROP TABLE audit` succeeded, and the default gave a number that named nothing. PostgreSQL refuses with 2BP01.

**Cause.** A formula records only the sequences that it names, and only those of defaults were looked for.

**Fix.** Dropping a table, a view or a sequence looks for its oid in the defaults and checks of other tables, and binds those that have it, as `pg_depend` already did.
CASCADE drops them. An index or a generated column that names a relation still does not stand in the way.

**Test.** `tests/sql/object_names.slt`.

**Cost.** A drop searches the text of every default and check. Not measured.

**Attacked.** An independent review compared 14 cases with PostgreSQL 15: arrays, copies by LIKE, views, schemas, renames, several tables in
one DROP. One differed: an index that a default names can still be dropped.
