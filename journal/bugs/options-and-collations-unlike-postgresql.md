# A few faulty statements were accepted, and the catalog misnamed some collations

**How it showed.** Reviews of [two](what-the-scripts-of-15-20-found.md) other [fixes](default-collation-of-a-name.md) compared statements with PostgreSQL. `ORDER BY n USING OPERATOR(public.>)`, a column's option
that is set twice and its `RESET` with a value were accepted. An index's `COLLATE "default"` on a column of another collation was not shown, and `information_schema.columns` had the wrong collation for a `name`.

**Cause.** Only the last part of the operator's name was read. The checks of a table's options were not made for a column's, nor for those under `toast`. "default" was taken to go without saying in any index.
And `collation_name` showed the clause that was written, and not the collation that the column has.

**Fix.** Each does as PostgreSQL, and `collation_catalog` and `collation_schema` are filled in too. A view that was stored with such a `USING` can still be read.

**Test.** `tests/sql/schema_checks.slt` and `schema_for_dumps.slt`, which also run on PostgreSQL.

**Cost.** No type that is stored changes. An index that an earlier build made with `COLLATE "default"` is shown as before. A view that one stored with such a `USING` must be created again before `pg_dump` can show it.

What needs more to be stored, and the schema of an operator in an expression, were [mended later](catalog-answered-constants.md).

**Attacked.** An independent review compared 80 statements with PostgreSQL, and ran [the clients and the suites](../promise-checks.md#the-clients-and-the-suites-at-992a1f4a). It found that the fix had brought a bug. An index kept its `COLLATE "default"` when its column was
retyped, so `ADD UNIQUE USING INDEX` was refused where it had worked, and a dump could have a collation on an integer. Other collations had always been kept so. Now the index is defined again as in PostgreSQL,
which also refuses a type that cannot have the collation that stays (42804). `schema_for_dumps.slt` fails without that. Two older differences joined the known issue.
One statement that PostgreSQL accepts stays refused: an `ALTER TABLE` that sets one `toast.` option twice, on a table for which PostgreSQL has no TOAST table and so reads no such options.
