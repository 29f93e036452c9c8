# SIMILAR TO took the `]` of a named class for the end of its list

**How it showed.** `'a.1' SIMILAR TO '[[:alnum:]_]+'` was true, and `'a_1'` did not match.

**Cause.** The first `]` ended the list, so the `_` after it became a wildcard.

**Fix.** Brackets are counted, and a `]` that comes first in a list is one of its items (`similar_to_regex`).

**Test.** The end of `tests/sql/patterns.slt`.

**Cost.** None.

**Attacked.** An independent review compared some 900 random patterns, with classes, brackets and escapes within lists, with PostgreSQL 15. No answer differed.
