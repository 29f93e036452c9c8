# A key that was put anew could have a timestamp before its delete

**Found by.** Reading, while asking whether a replay by timestamp could lose a row.

**How it showed.** One session deleted a floating row at a partition whose clock was ahead. Another drew the same id again, after `setval`, and inserted it elsewhere. The insert had the lower timestamp, so a cut between the two had the key twice, and a merged replay ended without the row.

**Cause.** A fresh key is inserted without asking other partitions, on the word of a survey or a key map. That is a read of every partition, and it brought no clock along (TIME-1).

**Fix.** From format 12, a survey and the building of a key map end by exchanging clocks (FRESH-8). A restore does not rely on the timestamps that follow an earlier format's backup.

**Test.** `an_id_that_is_drawn_again_follows_its_delete_at_a_partition_whose_clock_is_ahead`, in both formats.

**Cost.** One more round for each survey, and two for each key map.
