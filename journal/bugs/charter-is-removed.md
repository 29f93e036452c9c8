# A recovery of the directory ended the nodes of a later cell

**How it showed.** In the simulator, nodes of the second cell panicked with "it is only amended" after their directory was salvaged.

**Cause.** A copy of a mirror always has a charter, even if the root has never written one. The recovery stored it, and the next copy from the root published its removal, which no mirror expects.
A root that loses its first charter leads to the same.

**Fix.** Copying from the root never removes the charter (`control/src/directory/root_sync.rs`).

**Test.** `a_salvaged_cell_keeps_fleet_settings_that_the_root_has_never_written`, in format 4, since `init` now writes those settings as it upgrades.

**Seen on the way, and not traced.** With the root lost 10 ms after an order to change cells, the salvaged directory once lacked that order (1 of 32 cases; `salvage_in_a_passage(scene, 0, 10)`,
seed 0, format 4). The database stayed whole in its old cell. A salvage may lose a directory's last commits, so this may be no more than that. With seed 2 and 14 machines, `init` was once refused
because a node could not reach all the others.

**Cost.** None.

**Attacked.** An independent review only read the fix, and the recovery's own removals, which spare the charter too. It found nothing.
