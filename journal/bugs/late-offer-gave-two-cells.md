# An offer that was held up gave a database two cells

**How it showed.** By reading, and then in the simulator. A database was offered to a cell, which was lost and given up before it had read that. The old cell took the database back. The lost one returned, and only then got the offer,
as a paused node would. It took the database, and both cells answered for it from then on.

**Cause.** An offer used to stand until it was taken, so only its repeats were guarded against. [Calling a passage off](passage-to-a-lost-cell.md) ended that.

**Fix.** A cell that has ever come back asks the old cell whether an offer still stands, inside the transaction that takes it (LOSS-6 in `control/src/directory/root/losses.rs`).
It records its return after the others have called off their passages, in a commit that waits for such transactions, and then lets go of their tenants once more.

**Test.** `an_offer_that_was_held_up_until_its_cell_had_returned_gives_no_database_two_cells`.

**Cost.** Format: one more row in the directory of such a cell. Each passage to it takes one more round trip. Not measured.

**Attacked.** An independent review read the fix, and ran two cells of real processes twice. The new cell was paused 0.3 s or 0.9 s after a passage was ordered, given up, and resumed. Both cells then named the old one as the database's,
and later passages to the cell that had returned, and back, ended. No acknowledged row was missing. Whether an offer was under way at the pause was not checked.
