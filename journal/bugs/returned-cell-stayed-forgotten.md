# A cell that had come back still counted as forgotten

**How it showed.** By reading, and then in the simulator. A cell was given up, came back, and later fell silent. Forgetting any one of its nodes then gave it up again, or replaced it as the root.
A salvage, a succession and a cell that returns did not wait for it either, though it might have the database in question.

**Cause.** A cell counts as forgotten while all its contacts are barred. Only a node that shares a partition with a barred disk hears that lift its bar.

**Fix.** Every five seconds a node calls the forgotten contacts of the cells that are listed, and notes on its disk those that answer (`look_for_returners` in `control/src/cells/mod.rs`). They count as forgotten again only once an operator says so again.
The bars themselves are left alone. A node that was down for all the time that the cell was back does not know of that.

**Test.** `a_cell_that_has_returned_is_not_given_up_again_until_all_its_nodes_are_forgotten_again`.

**Cost.** Format: one more key in a node's store, written only after such a return. One call in five seconds from each node to a contact that is forgotten and still listed. Not measured.

**Attacked.** An independent review read the fix, and twice on real processes gave up a paused cell and resumed it. It then killed that cell, restarted the node that took the commands, and forgot one of the cell's three nodes.
The cell was not given up again: `db list` still waited for it. A node that was down during the return was not tried.
