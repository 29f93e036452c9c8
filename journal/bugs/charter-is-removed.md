# A recovery of the directory ended the nodes of a later cell

**How it showed.** In the simulator, nodes of the second cell panicked with "it is only amended" after their directory was salvaged.

**Cause.** A copy of a mirror always has a charter, even if the root has never written one. The recovery stored it, and the next copy from the root published its removal, which no mirror expects.
A root that loses its first charter leads to the same.

**Fix.** Copying from the root never removes the charter (`control/src/directory/root_sync.rs`).

**Test.** `a_passage_outlives_the_salvage_of_either_directory`.

**Cost.** None.

**Attacked.** An independent review only read the fix, and the recovery's own removals, which spare the charter too. It found nothing.
