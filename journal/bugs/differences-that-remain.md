# Differences of definitions that remain

Each has a script in `tests/known-issues`. Two fixes were built and undone. The other ways out were only weighed by reading.

- **`initcap` ignores an ICU collation.** With Unicode's word boundaries it agreed with PostgreSQL. But stored generated columns, and indexes that reach it through a function, hold the former result, so an independent test got duplicates into unique ones.
- **Settings that change nothing are accepted out of range.** With PostgreSQL's ranges, functions and roles that an earlier release had stored with such a value failed at each call or login.
- **A restored polymorphic call takes a later overload.** No cast prefers `anyelement` to an exact type, and PostgreSQL's own `pg_get_viewdef` gives the same call. A false row in
  `pg_depend` could put the overload after a view, but not after an index, which a dump creates last.
- **A join's `USING` on `citext` minds case once restored to PostgreSQL.** It has no operands to put in arrays. To write it with `ON`, each `*` and each bare reference to the merged column must be rewritten too.
- **An extension's operators need no privilege.** PostgreSQL has a function behind each, which `pg_proc` lacks here, so a role could never be granted them again.
- **A temporary enum stays if its table cannot be rewritten.** To drop the key without a rewrite would leave rows under keys that new row numbers can meet, and that a split places by their parts.
  To abandon the index that fails would end a constraint in silence.
- **Rare corners,** as [compatibility.md](../../docs/compatibility.md) lists them, were not attempted.
