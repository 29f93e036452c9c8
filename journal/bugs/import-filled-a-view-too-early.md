# An import filled a materialized view before one that its function reads

**Found by.** An independent test of imports.

**How it showed.** A view had -1 where the source had 1, in silence. Its function read another view, and caught every error.

**Cause.** A view was put off only if filling it failed.

**Fix.** If the schema has a word by which a function could get past an unfilled view, such as `OTHERS`, all views are filled again until no digest of their rows changes.
Each round mends at least one more, so there are at most as many rounds as views. That also ends it for a view of `random()`.

**Test.** `views_are_filled_after_those_that_their_functions_read_though_these_catch_every_error`.

**Cost.** With such a schema and several materialized views, `--finish` fills them at least twice.
