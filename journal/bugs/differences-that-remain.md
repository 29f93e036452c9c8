# Differences of definitions that remain

Each was reproduced. Those that have since been mended or refused are in [corrected-results.md](../corrected-results.md), and the first two are PostgreSQL's own. The ways out were weighed by reading, unless it says that one was built.

- **A restored polymorphic call takes a later overload.** No cast prefers `anyelement` to an exact type, and PostgreSQL's own `pg_get_viewdef` gives the same call. A false row in
  `pg_depend` could put the overload after a view, but not after an index, which a dump creates last.
- **A join's `USING` on `citext` minds case once restored to PostgreSQL.** It has no operands to put in arrays. To write it with `ON`, each `*` and each bare reference to the merged column must be rewritten too.
- **A temporary enum stays if its table cannot be rewritten.** To drop the key without a rewrite would leave rows under keys that new row numbers can meet, and that a split places by their parts.
  To abandon the index that fails would end a constraint in silence.
- **A generated column keeps what an earlier release computed** from a polymorphic default or a zone's early times. [A rewrite](../corrected-results.md) was the attempt, and no narrower one is safe. A row does not say which build
  or which version of a function computed its value, so a value that differs may be one that PostgreSQL would keep too. A value that is known to be former may be a key, have children, or be under a check, and an
  open transaction may have read it. To change it is an `UPDATE`, which only the owner can answer for. PostgreSQL leaves such columns alone when a zone's data change.
  An index that format 8 verified is recorded just like one that a later format did, so those that reach the corrected results through a function cannot be told without a new format. Indexes of 021c5893 are all compared again after the upgrade.
- **French stems.** Of 450,000 words from the dictionaries of ten languages, 13 got another stem than in PostgreSQL. All were French; those looked at have `ë` or `ï`. A later stemmer would miss stored vectors in the same way.
- **`1/0` in an arm that is not taken, odd dates, and faulty functions are accepted.** To refuse them would break stored definitions and programs that work.
- **Other rare corners,** as [compatibility.md](../../docs/compatibility.md) lists them, were not attempted.
