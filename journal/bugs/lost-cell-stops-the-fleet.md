# A cell that was lost for good stopped lists, bills and new databases everywhere

**How it showed.** All nodes of a cell were destroyed and forgotten. No customer could create a database again, no list or bill could be had, and the lost databases could not be restored under their names.

**Cause.** Nothing ever removed a cell's record or its deeds at the root.

**Fix.** Once `fleet forget` has been run for all the nodes of a silent cell that the others know, the root gives the cell up (`directory/root/losses.rs`). It is no longer listed, and its deeds are void. If it comes back after all,
it is listed again, and a database whose name was taken meanwhile is renamed to `NAME-ID`. Nothing is erased.

Until an operator has said that a cell is gone, lists and customers' creations still fail while it is silent. A list without its databases would be a wrong answer, and a quota that left them out would not be kept. The error names the cell.

[The first cell](lost-root-had-no-successor.md) and [passages](passage-to-a-lost-cell.md) came later. The lost cell's usage is lost with it.

**Test.** `a_cell_that_was_given_up_stays_out_and_its_machines_return_as_new_nodes`.

**Cost.** The root has one more index, which is read with each deed of another cell. Not measured.

**Attacked.** An independent review lost a cell on real processes, forgot its nodes, restored a database under its name, and brought the cell back. Both databases served through every node, the renamed one could be backed up and dropped, and the other names
stayed taken. Each `fleet forget` waited 33 s for the silent cell. With the machines back on empty disks before the forget, [they were stranded](machines-join-a-lost-cell.md), which is fixed.
A later review found that [a cell that had come back still counted as forgotten](returned-cell-stayed-forgotten.md), which is fixed.
