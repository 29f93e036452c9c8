# A bulk copy of wide rows slowed writers that could not keep it from ending

**How it showed.** In the attack on [the judging of bulk copies](bulk-copy-chased-new-rows.md). A table of 200 rows of 4 MB was split while four clients each appended 50 tiny rows twice a second.
Their delay doubled nine times in a copy of 14 s, and a statement took 2.1 s, where before that fix the longest took 0.1 s. In a longer copy the delay would have gone on growing, and with more clients could have had the move called off.

**Cause.** The keys that were written were compared with the rows that were copied, whatever their size. A trickle of small rows outnumbers large ones.

**Fix.** Until a copy has had more rows than its index had, it counts a row for each KiB that it has copied, if that is more. After that it is following new rows, and is judged by their number as before, so it still ends.

**Test.** `a_bulk_copy_of_wide_rows_slows_nobody_who_appends_small_ones`.

**Cost.** Writers that do keep just ahead of a copy of wide rows are slowed later. One more request is sent for each sample; nothing stored changes.

**Attacked.** An independent review read the fix, and split two tables on real processes while four clients appended. With 300 rows of 1 MB and 800 tiny ones a second, the split took 9 s and slowed nobody.
With 1,500 rows of 50 kB and some 400 more of those a second, it slowed its writers once and took 19 s. No statement took over 0.05 s, and the counts of rows were right. The end-to-end test whose limits were restored is as strict as its script.
