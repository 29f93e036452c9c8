# A moment just before a split was restored four seconds too old

**Found by.** The simulator, in `make crash-points` (seed 78 of the moments).

**How it showed.** A moment half a second before a split gave the state of four seconds earlier.

**Cause.** The first clean cut found a leader's clock 0.4 s behind the cell's time. The restore then fell back to the last upload that had surely ended by that moment, however old.

**Fix.** It goes back only as far as that clock is behind (`backup/src/archive/timing.rs`).

**Test.** `a_moment_before_a_slow_clocks_first_cut_goes_back_no_further_than_that_clock_is_behind`.

**Cost.** None.
