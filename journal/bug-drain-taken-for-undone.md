# `fleet drain` said that a drain was undone, which nobody had undone

**How it showed.** `a_drain_does_not_end_because_its_cell_falls_silent` failed once in three full runs, with "the drain of node 1 was undone before it finished".

**Cause.** Inferred, and not traced. The command gave up at the first status without the drain that followed one with it. But each status may come from another node's mirror, and one can lag.

**Fix.** It gives up only once every status for ten seconds has lacked the drain. It still succeeds only when the node is empty.

**Test.** That one, unchanged. It shows the bug only by chance, and none aims at the cause yet.

**Cost.** A drain that really was undone is reported ten seconds later.
