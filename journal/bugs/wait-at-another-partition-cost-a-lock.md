# A wait at another partition cost a transaction its update lock

**Found by.** Review of [an earlier fix](holder-that-waited-elsewhere.md).

**How it showed.** In a split database, one that had waited long for a row got 40001 for another that it had read.

**Cause.** The partition with its update lock took it for idle.

**Fix.** A partition tells the others who has been waiting there, a few times a second. It needs format 9.

**Test.** `a_wait_for_a_row_does_not_count_against_the_holder_of_an_update_lock`, now also split.

**Cost.** Those requests, while a transaction that spans partitions has waited for over 0.4 s.
