# A last group that is repeated no times was not counted

**How it showed.** `regexp_match('a', 'a(b){0}')` was `{a}`, and not `{NULL}`.

**Cause.** The engine's parser drops such a group, and the engine counts groups up to the last that it has.

**Fix.** An empty group with the last number is put at the end.

**Test.** `tests/sql/patterns.slt`.

**Cost.** None.

**Attacked.** An independent review compared some thirty such patterns with PostgreSQL, in the matching, replacing and splitting functions and `SIMILAR TO`: groups that are first, nested, several, or in a comment. None differed.
