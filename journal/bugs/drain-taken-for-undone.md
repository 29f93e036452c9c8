# `fleet drain` said that a drain was undone, which nobody had undone

**How it showed.** `a_drain_does_not_end_because_its_cell_falls_silent` failed once in three full runs, with "the drain of node 1 was undone before it finished". That run left no trace.
But the same words come if a node of the drained one's cell is frozen during the order, and is then the only one there that answers.

**Cause.** A status of another cell comes from whichever contact answers. If that could not reach its directory, it gave `draining` and the list of nodes from its mirror, however far behind,
and the status did not say so. The first fix waited ten seconds before it believed such a status, and a mirror can be behind for longer.

**Fix.** A cell whose mirror did not catch up during this very call is among the `cells_not_heard` (`CellReport` in `control/src/calls/nodes.rs`). The command concludes nothing from such a cell,
unless the node itself says that it is empty. Any other status is later than the order, so the command needs no timer, nor to have seen the drain begin.

**Test.** `a_status_from_a_mirror_that_has_missed_a_drain_says_that_its_cell_was_not_heard`.

**Cost.** One more field in a reply between cells. `cells_not_heard` now also names a cell whose nodes answer while its directory does not.

**Attacked.** An independent review broke the first fix on real processes, as above, and wrote this one, which only it has tried. In the same case the command now waits for the cell, and then succeeds.
A drain that really is undone is reported at once. Fourteen runs of the failed test's own faults showed no such status, so for that one failure the cause is still an inference.

A second review read this fix, and drained three nodes in turn on real processes, each while another was paused for four seconds. Each drain ended with an empty node, and none was taken for undone.
