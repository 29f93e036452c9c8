# After a FETCH had failed, the next one skipped rows

**How it showed.** `FETCH ALL` from a cursor WITH HOLD was cancelled or refused memory part of the way. The next succeeded with no rows.

**Cause.** The position was moved to the end before the rows were sent.

**Fix.** A FETCH or MOVE that fails leaves such a cursor where it was.

**Test.** `a_fetch_that_there_is_no_room_for_skips_no_rows`.

**Cost.** None.

**Attacked.** An independent review read each path of FETCH, and compared with PostgreSQL 15 cursors of each kind across errors, savepoints,
rollbacks and a write that timed out while it read a cursor ahead. No row was skipped. Apart from this fix, an Execute of a FETCH statement
ignores its row limit and sends all the rows, and a second Execute gets 55000. That is open.
