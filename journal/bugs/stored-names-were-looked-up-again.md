# Names in stored literals were looked up again

**How it showed.** `pg_dump`, whose search path is empty, failed on a view with `'mood'::regtype`. A rename broke such a view, and a drop was not refused.

**Cause.** Only `regclass` literals were stored as oids, and only defaults, checks and views were searched for them.

**Fix.** Every such literal is stored as its oid, and one search finds what names a relation, a type or a schema, in generated columns and indexes too. An array of them is a constant, so an index can have one.
Text from an earlier build is read with the search path that it was written for before it is shown.

A view that used a changed table's whole row inside `(a JOIN b) j (x, y)` stopped `pg_dump` too. The join's list now gains and loses names where its tables have gained and lost columns.

**Test.** `stored_names.slt` and `what_a_dump_restates_means_what_it_did`. By hand, a view, a default, a check and an index that 686a2d9a had stored were dumped with their schemas.
