# `fleet restore` brought back the databases of a cell that was given up

**Found by.** A reading of the code, and an independent test of the operator's tools.

**How it showed.** A cell was given up. One of its databases was restored in another cell, and later dropped. After the loss of the fleet, `fleet restore` made it again, with its first URL and password.
If the forgotten machines had run once more, their old state also took the place of a namesake that had gone on.

**Cause.** Each cell keeps its own list in the archive, and nothing ended the list of a cell that was given up.

**Fix.** The cells that are left put a sign beside that list, and a restore passes over it. They also do so for cells that were given up under an earlier release. No backup is removed.

**Test.** `the_databases_of_a_cell_that_was_given_up_do_not_come_back_with_the_fleet`.

**Cost.** None.
