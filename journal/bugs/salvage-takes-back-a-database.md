# A salvaged cell served an old copy of a database that had left it

**How it showed.** In the simulator. One node of a cell of three was away while a database moved to another cell. The other two were lost and forgotten. The node then salvaged its old replica beside the
real partition, and its directory listed the database as its own, so that its clients did not see later commits.

**Cause.** A salvage asked only its own cell for later members. And no mirror that was left knew of the passage.

**Fix.** A salvage asks the other cells too (`control/src/recovery/salvage.rs`). A directory that recovers gives up a tenant that another cell has taken, or goes on seeing it off (RECOVER-6).

A cell that does not answer, and a database that was dropped in its new cell, [were fixed later](salvage-passes-a-silent-cell.md).

**Test.** `a_salvaged_cell_takes_back_no_database_that_had_left_it`.

**Cost.** A salvage waits five seconds for a cell that is silent.

**Attacked.** An independent review only read the fix. It found nothing beyond what is said above to remain.
