# An import filled a materialized view before one that its function reads

**Found by.** An independent test of imports.

**How it showed.** A view had -1 where the source had 1, in silence. Its function read another view, and caught every error.

**Cause.** A view was put off only if filling it failed.

**Fix.** If a view leads, from name to name, to a word by which a function could get past an unfilled one, such as `OTHERS`, all views are filled again.
That ends once no digest of their rows changes, or the same ones keep changing, as a view of `random()` does, for one round more than there are of them.

The first fix looked for the word anywhere in the schema, and went on for as many rounds as there are views. An independent test of it had 41 views filled 41 times.
One of the second found four shapes that it missed: `relispopulated`, a view that is dumped as a rule, a dot in a schema's name, and a chain of views that never settle. One of the third found a chain that mixes those with others.

**Test.** `a_function_that_gets_past_an_unfilled_view_is_found_however_it_is_reached`, `views_are_filled_after_those_that_their_functions_read_though_these_catch_every_error`, `views_that_never_settle_are_filled_once_or_...`.

**Cost.** With such a view among several, `--finish` fills them all at least twice, and repeats what their functions write.
