# A drawn key crossed partitions once its key map was lost

**Found by.** The simulator's story of headers, which had been given a warm-up that hid it.

**How it showed.** After some inserts with chosen ids, the first with a drawn id locked its key at every partition, under 12 seeds of 24. No answer was wrong.

**Cause.** The anchor began no survey, so as to spare a key map. The registrar then said that this map was over, and the key was claimed the slow way.

**Fix.** The anchor then makes its survey after all.

**Test.** `a_header_is_committed_as_its_client_was_told_wherever_its_entries_are`, without the warm-up.

**Cost.** None known.
