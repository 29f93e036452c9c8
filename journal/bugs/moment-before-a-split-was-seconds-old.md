# A moment just before a split was restored four seconds too old

**Found by.** The simulator, in `make crash-points` (seed 78 of the moments).

**How it showed.** A moment half a second before a split gave the state of four seconds earlier.

**Cause.** The first clean cut found a leader's clock 0.4 s behind the cell's time. The restore then fell back to the last upload that had surely ended by that moment, however old.

**Fix.** It goes back only as far as that clock is behind (`backup/src/archive/timing.rs`).

**Test.** That code has gone, now that [only clean cuts are restored](../clean-cuts.md). `crash_points_by_chance_leave_every_moment_a_prefix_of_the_serial_order` holds each moment to a second.

**Cost.** None.
