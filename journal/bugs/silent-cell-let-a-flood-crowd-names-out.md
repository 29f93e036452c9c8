# While a cell was down, made-up names crowded out real ones

**Found by.** Review of an earlier fix.

**How it showed.** Under a flood of made-up names, the first lookup of another cell's database got a decoy.

**Cause.** Each made-up label kept one of 1,024 places for the 1.5 s that it waited for the silent cell.

**Fix.** No label waits for a cell that did not answer last time. That cell is still asked, so its return is seen. The first 1.5 s of such a flood are as before.

**Test.** `made_up_names_crowd_out_no_real_one_while_a_cell_is_down`.

**Cost.** Under a flood, a cell's names get decoys until its first answer after an outage.
