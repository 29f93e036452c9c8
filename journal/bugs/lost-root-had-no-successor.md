# Once the first cell was lost, no database could be created anywhere

**How it showed.** All nodes of the first cell were killed and forgotten. The other cells served SQL, but could never again create or list a database, take a node, or change a token.

**Cause.** The root was the first cell's directory by definition, so [giving a cell up](lost-cell-stops-the-fleet.md) left that one out.

**Fix.** A fleet-wide record says which cell is the root. When `fleet forget` has been run for all of that cell's contacts, the first of the others succeeds it (`control/src/directory/root/succession.rs`). The heir needs every cell that is
not forgotten to answer. It takes the latest copy of the fleet-wide records that any has, so a token stays revoked if one of them knew, and rebuilds the maps of names and machines from their lists.
Editions of those records are ordered by succession first. A former root that returns learns of its heir from any cell, copies its records, and is taken back like any cell that was given up.

The change of schedules showed one more bug. A root that had lost commits kept its old edition, so the other cells went on with their copies, and honoured a lost token, until its next change.
A recovery now begins a new edition (`no_cell_honours_a_token_that_a_salvaged_root_has_lost`).

What only the lost cell knew is lost: a token, quota or suspension that was changed while all other cells were silent. A former root that runs and reaches no other cell takes itself for the root.

**Test.** `another_cell_becomes_the_root_once_the_first_is_forgotten_and_takes_that_back_if_it_returns`, `a_new_root_revives_no_token_that_only_another_cell_knew_to_be_revoked_and_founds_new_cells`
and, on real processes, `databases_are_created_and_listed_once_the_first_cell_is_lost_and_forgotten`.

**Cost.** Format: `Change` and `Subject` have one more variant, which is written only at a succession. The cells that are founded after one have ids from 65 up. While the root is silent, each cell asks the others every few seconds. Not measured.

**Attacked.** An independent review read the succession, and broke it twice with stories in the simulator: [a cell that had come back still counted as forgotten](returned-cell-stayed-forgotten.md), and [a former root lost a revocation](former-root-lost-a-revocation.md).
Both are fixed. A former root's other changes were still undone, which it showed on real processes. It only read how ids are drawn. An heir skips 64 ids of cells for each succession, counted from the highest cell that it lists, so one could repeat only if a lost cell's lay above all of those.
The ids of partitions and tenants are drawn by each cell in its own range, at random in all but the first, and no succession touches them.

**Since then.** A former root that returned, and reached no other cell, [obeyed a token that its heir had revoked](former-root-obeyed-a-revoked-token.md). A root now asks another cell whether it still is one.
