# Differences of definitions that remain

Each has a script in `tests/known-issues`. Each was reproduced. The ways out were weighed by reading, and none was built.

- **A restored polymorphic call takes a later overload.** No cast prefers `anyelement` to an exact type, and PostgreSQL's own `pg_get_viewdef` gives the same call. A false row in
  `pg_depend` could put the overload after a view, but not after an index, which a dump creates last.
- **A join's `USING` on `citext` minds case once restored to PostgreSQL.** It has no operands to put in arrays. To write it with `ON`, each `*` and each bare reference to the merged column must be rewritten too.
- **A temporary enum stays if its table cannot be rewritten.** To drop the key without a rewrite would leave rows under keys that new row numbers can meet, and that a split places by their parts.
  To abandon the index that fails would end a constraint in silence.
- **A generated column has the former `initcap` until its table is written.** A read cannot take the lock for a rewrite, and work in the background gives way after 40 ms. To mend it in batches
  would fire cascades and meet duplicates with nobody to tell. A check that calls `initcap` is not tried on older rows again, and a materialized view waits for its refresh, as in PostgreSQL after an upgrade of ICU.
- **Under the locale C, `citext`, text search and trigrams fold all of Unicode.** A `citext` is compared, hashed and made a key with no database at hand, so it would take a second type, and new keys for split tables.
  A `tsvector` that a trigger has stored cannot be computed again, and corrected queries would miss it.
- **French stems.** Of 450,000 words from the dictionaries of ten languages, 13 got another stem than in PostgreSQL. All were French; those looked at have `ë` or `ï`. A later stemmer would miss stored vectors in the same way.
- **`1/0` in an arm that is not taken, odd dates, and faulty JSON paths and functions are accepted.** To refuse them would break stored definitions and programs that work.
- **A column's date beyond the year 294276 gets 22008 when it is compared with a timestamp.** It is cast first, and the planner knows a range of an index by that cast.
- **Other rare corners,** as [compatibility.md](../../docs/compatibility.md) lists them, were not attempted.
