# The machines of a lost cell came back empty, and were never used again

**How it showed.** All three nodes of a cell lost their disks and were restarted. Once the former disks were forgotten and the cell was given up, the three ran on, were in no status, and answered no call. Only emptying them once more would have helped.

**Cause.** The root sent each back to its cell, and a disk keeps its cell for good. Nobody was left there to take it in. A new machine could be dealt such a cell too, if that was short of its size.

**Fix.** The root tells a machine of a later cell only if one of that cell's contacts answers, or the machine is one of them (`admit_node` in `control/src/directory/root/admission.rs`). It asks again until then, and is dealt anew once the cell is given up.
A node of the cell that knows the machine still takes it back without the root.

**Test.** `the_machines_of_a_lost_cell_that_return_empty_found_a_new_one`.

**Cost.** One more round trip when the root places a machine in a later cell; not measured.

**Attacked.** An independent review only read this fix, and found no fault. It did not run it, since that takes two cells.
