# A held cursor wrote when it was declared

**Found by.** An independent test of cursors.

**How it showed.** In a block, a cursor with `SCROLL` or `WITH HOLD` whose `STABLE` function called a writer made all those writes at its `DECLARE`. Statements before its `FETCH` saw them.

**Cause.** Such a cursor is read when it is declared. It was refused only if it called a `VOLATILE` function itself.

**Fix.** It is also refused, with 0A000, as soon as one of its rows has begun a write. That never worked: 021c5893 refused every write under a `STABLE` function. A cursor that only might write is still let through.

**What is left.** `nextval` under a `STABLE` function still draws at the `DECLARE`. That worked in 021c5893, so a refusal, which was tried, broke programs.
To read such a cursor only at its `FETCH`, and the rest at the commit, has not been built. Even that would give PostgreSQL's numbers only with `NO SCROLL`.
Otherwise PostgreSQL 15 runs a scan again from its start at the commit, and draws again for the rows that were fetched.

**Test.** `a_held_cursor_writes_nothing_ahead_of_its_fetch`.

**Cost.** None.
