# A cursor that was read ahead under a savepoint gave rows that it no longer claimed

**How it showed.** `DECLARE ... FOR UPDATE SKIP LOCKED`, `SAVEPOINT`, a bulk write, `ROLLBACK TO`, `FETCH`. The cursor gave all its rows, and `SKIP LOCKED` gave the same rows to another worker.
It came with [the undoing of locks](undone-locks-stayed.md), and was in no release.

**Cause.** The cursor claimed its rows when it was [read ahead](cursor-read-ahead.md) of the write. The rollback undid those claims, and left the cursor open.

**Fix.** Once a cursor that locks rows has been read ahead, a rollback that leaves it open undoes no lock from before then (`Transaction::keep_locks`).

**Test.** `a_cursor_that_was_read_ahead_under_a_savepoint_gives_no_row_unclaimed`.

**Cost.** The transaction's other locks from between the savepoint and then stay too. One more mark between nodes, `Mark::KeepLocks`. Speed was not measured.

**Attacked.** An independent review read the fix, and ran nine other cases on real processes, whole and split: nested, released and repeated savepoints, an error, a span, `LOCK TABLE`, and a `COPY` of 200,000 rows that ended well or failed.
No row that the cursor gave was also given to another worker. Without the fix some were in seven of the cases when whole, and in all nine when split.
Fourteen shapes of cursor were also fetched under a savepoint that was then rolled back, and agreed with PostgreSQL 15. One that sorts what a subquery has locked then gives unclaimed rows, there as here.
