# pg_dump failed on views, or gave back other ones

**How it showed.** Once a table had gained a column, a view that grouped by its key stopped the dump, and a plain one could no longer be written through. A view was restored before
the key that it needed. A table was not qualified if a WITH query had its name.

**Cause.** A table that had changed was replaced by a subquery of its old columns, which has no key. Names were matched in the text, without their scopes. `pg_depend` did not list the key.

**Fix.** The binder says what each name in the text is (`bind/mention.rs`). A source gets its old names back as column aliases, and each `*` is written out (`system/view.rs`).
Only the alias of a join, or a field of a whole row, still takes a subquery. The result is bound again, and if it has other sources or types, that is 0A000 and not NULL.

**Test.** `dumps::what_a_dump_restates_means_what_it_did`.

**Cost.** Reading `pg_depend` binds each view that has a GROUP BY. Not measured.
