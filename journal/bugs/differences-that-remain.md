# Differences of definitions that remain

Each has a script in `tests/known-issues`. Each was reproduced. The ways out were weighed by reading, unless it says that one was built.

- **A restored polymorphic call takes a later overload.** No cast prefers `anyelement` to an exact type, and PostgreSQL's own `pg_get_viewdef` gives the same call. A false row in
  `pg_depend` could put the overload after a view, but not after an index, which a dump creates last.
- **A join's `USING` on `citext` minds case once restored to PostgreSQL.** It has no operands to put in arrays. To write it with `ON`, each `*` and each bare reference to the merged column must be rewritten too.
- **A temporary enum stays if its table cannot be rewritten.** To drop the key without a rewrite would leave rows under keys that new row numbers can meet, and that a split places by their parts.
  To abandon the index that fails would end a constraint in silence.
- **`initcap` ignores an ICU collation, and rows and `greatest` order `tsvector` and its kin by their text.** This was built and undone twice. The first fix left former results in unique indexes, which then took duplicates.
  The second (d01854cc) changed the results with the format, found affected tables by the words of their formulas, and rewrote each at its first write. An independent test showed that this overwrote
  generated columns whose functions had since been replaced, missed some indexes, and could bar a table's writes for good. Still to try: let stored formulas keep the former functions, under other names.
  `greatest` and `least` of equal texts under ICU keep their former choice in tables' definitions and in functions, for the same reason.
- **A generated column keeps what an earlier release computed** from a polymorphic default or a zone's early times. The rewrite above was the attempt, and no narrower one is safe. A row does not say which build
  or which version of a function computed its value, so a value that differs may be one that PostgreSQL would keep too. A value that is known to be former may be a key, have children, or be under a check, and an
  open transaction may have read it. To change it is an `UPDATE`, which only the owner can answer for. PostgreSQL leaves such columns alone when a zone's data change.
  An index that format 8 verified is recorded just like one that a later format did, so those that reach the corrected results through a function cannot be told without a new format. Indexes of 021c5893 are all compared again after the upgrade.
- **Under the locale C, `citext`, text search and trigrams fold all of Unicode.** A `citext` is compared, hashed and made a key with no database at hand, so it would take a second type, and new keys for split tables.
  A `tsvector` that a trigger has stored cannot be computed again, and corrected queries would miss it.
- **French stems.** Of 450,000 words from the dictionaries of ten languages, 13 got another stem than in PostgreSQL. All were French; those looked at have `ë` or `ï`. A later stemmer would miss stored vectors in the same way.
- **`1/0` in an arm that is not taken, odd dates, and faulty JSON paths and functions are accepted.** To refuse them would break stored definitions and programs that work.
- **`ts_headline` counts a word once that a query names twice,** so its excerpt can be a word longer than PostgreSQL's. It is immutable, and may be stored.
- **A column's date beyond the year 294276 gets 22008 when it is compared with a timestamp.** It is cast first, and the planner knows a range of an index by that cast.
- **Other rare corners,** as [compatibility.md](../../docs/compatibility.md) lists them, were not attempted.
