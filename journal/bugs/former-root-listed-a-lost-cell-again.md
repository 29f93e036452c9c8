# A former root listed a lost cell again, which then never left

**How it showed.** `two_lost_cells_of_one_passage_that_return_at_once_both_stay_out` failed under 7 values of `SEED_OFFSET` in 40.

**Cause.** Two cells were given up, one of them the root's, and both returned. The former root copied its heir's records, one commit each, with the succession last. Between the removal of the other cell and that,
it heard that cell's report and listed it again. The other cell then copied these records, under the heir's version. So it found itself listed, never asked whether it was given up, and took the heir for having no news.

**Fix.** A report that would change the list waits for any copying, and then checks that this is still the root.

**Test.** That story, which now passes under those 40. None forces the race.
