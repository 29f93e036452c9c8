# A carried transaction could leave bytes on the disks for good

**Found by.** Review of the code that carries transactions.

**How it showed.** In the simulator. Its staged writes stayed if the successor failed. The pieces of a large value stayed if it deleted the row, and that table had had no large value before the move.

**Cause.** The list pinned its staged runs, and only a leader that found the list dropped them, but the successor deletes it. The former leader went by its own list of the indexes that have large values.

**Fix.** Every new leader drops the pinned runs that no prepared or carried transaction has, also those that an earlier release left. A carried transaction always deletes the pieces. Those that were left earlier go when the table is rewritten or dropped.

**Test.** `the_staged_rows_of_a_carried_transaction_go_with_the_successor_that_fails` and `a_carried_transaction_deletes_the_pieces_of_a_large_value_that_came_after_the_move`.

**Cost.** None.
