# A bulk copy went on for as long as rows were inserted ahead of it, and slowed nobody

**How it showed.** Five clients appended to a table at full speed. The copy of two seconds' rows took from 6 to 130 s, and ended only when it happened to reach the last row.

**Cause.** Each batch is read from a fresh view, with no last key, and a bulk copy counted as a [stall](split-never-ended.md) only once it had ended.

**Fix.** A stream ends at the key that was its source's last when it began (BULK-3). That key is read in the open round, so any row beyond it is noted there, and comes by catch-up.
That does nothing for new keys in the middle of an index, as where it starts with a customer or a status. So the mover also judges a bulk copy while it lasts, index by index. It is a stall if more of an index's keys
have been written than it had rows, and lately as fast as it is copied. A copy that stands still, as in an outage, is not judged.

To read one view from start to end would also have bounded the copy. But a view that is held for so long is itself copied to temporary files (VIEW-1), which needs room for the partition a third time.

**Test.** `a_bulk_copy_leaves_rows_that_are_appended_to_the_next_round`, `a_bulk_copy_slows_writers_that_insert_just_ahead_of_it`, and on real processes
`a_bulk_copy_ends_or_slows_its_writers_though_rows_are_appended_at_full_speed`.

**Cost.** Writers can now be slowed during the first copy, and the delay lasts until the move ends. Counting takes at most an eighth of a copy's time, on another thread; not measured.
Two new requests and one new field are sent; nothing stored changes.

**Attacked.** An independent review had transactions stay open for up to 0.8 s with rows beyond the last key, floating over up to five sources, through 30 moves and 17 killed nodes. No row was lost or doubled.
But the new stalls [slowed writers for nothing](bulk-copy-of-wide-rows-stalled.md), which is fixed. The test on real processes had two cores for its script's three, and excused a late copy if the table had grown little. It now has the script's cores and limit.
