# After a FETCH had failed, the next one skipped rows

**How it showed.** `FETCH ALL` from a cursor WITH HOLD was cancelled or refused memory part of the way. The next succeeded with no rows.

**Cause.** The position was moved to the end before the rows were sent.

**Fix.** A FETCH or MOVE that fails leaves such a cursor where it was.

**Test.** `a_fetch_that_there_is_no_room_for_skips_no_rows`.

**Cost.** None.
