# A wrong clock let a late call drop the next database of its name

**How it showed.** A `DELETE` was held up at a node. Its caller dropped the database and made a new one, and the directory's leader was then killed. If either leader's clock was an hour ahead, the late call dropped the new database.

**Cause.** [The order of calls](late-call-overtakes.md) went by the two leaders' own wall clocks. To one that was ahead, the creation seemed long past. To one that was behind, it lay in the future, and was ignored.

**Fix.** A leader whose clock is more than a second from the cell's time goes by that (`checked_wall_clock` in `control/src/clock.rs`). It is the median of the cell's clocks, carried forward on each node's steady clock.

A smaller error still counts. It matters only if the leader changes while the call is held up, and if the two calls, or the later one and the end of the hold-up, are closer together than the error. A call with `If-Match` reaches no later database whatever the clocks say.

**Test.** `a_late_call_is_refused_by_a_new_leader_though_its_clock_or_the_last_ones_is_wrong`.

**Cost.** One more reading of a clock for each order; not measured.

**Attacked.** An independent review only read this fix, and found a gap. The cell's time is in memory, and is handed on every 30 s. A node that is restarted and elected within that time goes by its own clock until its first comparison ends.
If only one other node answers that, it takes the earlier of the two clocks (`median`), so one that is far behind sets the cell's time, and a late call gets in. [A later fix](new-leader-compared-wall-clocks.md) replaces this one, and reads no wall clock.
