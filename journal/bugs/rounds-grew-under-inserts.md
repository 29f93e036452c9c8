# A split fell ever further behind steady inserts, and slowed nobody

**How it showed.** Three clients each repeated a `COPY` of 5,000 rows into a table that was being split. The first round of catch-up had 60 MB and took 40 s, and the second 285 MB and two minutes, though the clients had stopped by then. No writer was ever slowed.

**Cause.** [A stall](split-never-ended.md) was noticed only at the end of a round. That is enough where the same rows are written again and again, since a round then has a greatest length. New keys have no such bound. Each round was several times as long
as the last, and it took two of them to drop the pace, and one more for each doubling of the delay.

**Fix.** While a round lasts, the mover counts the keys that have been noted for the next: about every second, and less often if the delay is long or counting is slow. If they come about as fast as it catches up, both in the round so far and since it last counted, that is a stall.
The time for which a move waits for a drain or for an advisory lock no longer counts as that of its batches. By reading, it could have set the longest delay at once; that has no test.

**Test.** `a_move_slows_writers_within_the_round_in_which_they_outrun_it`. On real processes, a split under `COPY` of descending keys had not ended after 150 s and had slowed nobody. It now ended in 86 s.

**Cost.** Counting takes at most an eighth of a round. A burst of some seconds at the start of a long round can now drop the pace and begin the delay, which lasts until the move ends. One new request is sent; nothing stored changes.

**Attacked.** An independent review read the sampling, and found nothing. On real processes it split and merged 40,000 rows beside one client that inserted random keys into two unique indexes, and every row was kept. That load was too light to cause a stall, so the new rule itself was only read.
