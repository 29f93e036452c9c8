# A passage to or from a lost cell never ended

**How it showed.** A database was on its way to a cell when that was lost and forgotten. It could not be dropped, moved or split, and kept its name. One that was coming from there could never be split or moved either.

**Cause.** The old cell gives a tenant up for good, since taking it back could give it two cells. And only the old cell ends a passage.

**Fix.** Once the root has given a cell up, the other ends the passage alone (LOSS-3 in `control/src/directory/root/losses.rs`). The old cell takes the tenant back, unless a third has it or has dropped it, and its replicas are moved home like any strays.
A salvage no longer waits for such a cell. If that returns, it first has every other cell do the same, and lets go of each tenant that one of them has (LOSS-4). It erases nothing, so the rows follow even if it had the only replicas.

`fleet forget` also waited 30 s for a cell that had just failed to answer it, and then asked to be run again for nodes that it had given up. It now waits 3 s more, and leaves those out.

**Test.** `a_passage_ends_in_the_cell_that_is_left_when_the_other_is_given_up` and `a_database_has_one_cell_and_all_its_rows_if_a_cell_that_was_given_up_in_its_passage_returns`, each at ten moments of a passage and in three directions.
`forgetting_the_last_node_of_a_silent_cell_is_quick_and_asks_for_nothing_more`. On real processes, `a_database_that_was_on_its_way_to_a_lost_cell_can_be_dropped`.

**Cost.** A cell that returns is listed again only once all the others answer. A size or password that was changed in the lost cell during the passage is lost with it. Not measured.

**Attacked.** An independent review broke this twice with stories in the simulator: with [an offer that was held up](late-offer-gave-two-cells.md), and with [a split that the old cell had missed](taken-back-with-old-partitions.md). Both are fixed.
By reading, it suspected one more gap, which [is fixed](lost-cell-made-its-offer-late.md). A cell that is lost in the moment between giving a database up and offering it makes that offer when it returns,
though the name may have been taken meanwhile, or a still earlier cell may have taken the database back. No row is erased.
