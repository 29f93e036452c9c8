# A bulk copy of wide rows slowed writers that could not keep it from ending

**How it showed.** In the attack on [the judging of bulk copies](bug-bulk-copy-chased-new-rows.md). A table of 200 rows of 4 MB was split while four clients each appended 50 tiny rows twice a second.
Their delay doubled nine times in a copy of 14 s, and a statement took 2.1 s, where before that fix the longest took 0.1 s. In a longer copy the delay would have gone on growing, and with more clients could have had the move called off.

**Cause.** The keys that were written were compared with the rows that were copied, whatever their size. A trickle of small rows outnumbers large ones.

**Fix.** Until a copy has had more rows than its index had, it counts a row for each KiB that it has copied, if that is more. After that it is following new rows, and is judged by their number as before, so it still ends.

**Test.** `a_bulk_copy_of_wide_rows_slows_nobody_who_appends_small_ones`.

**Cost.** Writers that do keep just ahead of a copy of wide rows are slowed later. One more request is sent for each sample; nothing stored changes.
