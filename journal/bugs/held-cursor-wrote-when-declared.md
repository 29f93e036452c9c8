# A held cursor wrote when it was declared

**Found by.** An independent test of cursors.

**How it showed.** In a block, a cursor with `SCROLL` or `WITH HOLD` whose `STABLE` function called a writer made all those writes at its `DECLARE`. Statements before its `FETCH` saw them.

**Cause.** Such a cursor is read when it is declared. It was refused only if it called a `VOLATILE` function itself.

**Fix.** The session knows when a row is made ahead of its `FETCH`, and every effect asks it first: a write, DDL, a sequence, an advisory lock, a notification, `set_config`. It gets a 0A000 that no handler catches.
That also holds for a cursor that is read ahead of a write, which drew `nextval` and took its transaction's advisory locks early. A function's `SET` clause is no effect, since it ends with the call. A cursor that only might have one is let through.

**What failed.** At first only writes were refused, and after the fact, since `nextval` had worked in 021c5893. It gave other numbers than PostgreSQL, so it is refused now, with a step in the changelog.
To read such a cursor only at its `FETCH`, and the rest at the commit, was not built. Even that would give PostgreSQL's numbers only with `NO SCROLL`.
Otherwise PostgreSQL 15 runs a scan again from its start at the commit, and draws again for the rows that were fetched.

**Test.** `a_held_cursor_writes_nothing_ahead_of_its_fetch`, `a_cursor_has_no_effect_ahead_of_its_fetch`.

**Cost.** None.
