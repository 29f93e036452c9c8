# `SKIP LOCKED` took minutes behind 65,536 held rows

**Found by.** An independent test.

**How it showed.** In a split database it took 0.3 s behind 60,000, and 79 s behind 70,000.

**Cause.** A statement forgot all that partitions had offered as held once it had 65,536 of them, also those that it had yet to come to. It then tried each by itself.

**Fix.** Beyond that many it forgets each row as it passes it.

**Test.** `no_held_row_is_forgotten_before_the_search_has_come_to_it`.

**Cost.** None.
