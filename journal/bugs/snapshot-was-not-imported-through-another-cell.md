# After a move, a snapshot was not imported through another cell

**Found by.** An independent test of [an earlier fix](snapshot-was-not-imported-after-a-move.md).

**How it showed.** 22023 from `SET TRANSACTION SNAPSHOT`.

**Cause.** The gateway asked only the nodes that it had links to.

**Fix.** It also asks the database's replicas, wherever they are.

**Test.** `a_snapshot_is_imported_through_every_cell_after_a_move`.

**Cost.** A wrong name has a gateway dial those replicas.

**Still open.** A node that has the view and no replica any more, as after a change of cells, is not found from outside its cell ([test](../../tests/known-issues/sessions/snapshot_is_not_imported_through_another_cell.py)).
Asking every cell would let any tenant have the whole fleet dialled with a wrong name. The name would have to say which node has the view, and so be of a new format.

A session that holds an advisory lock cannot import after a move ([test](../../tests/known-issues/sessions/lock_holder_imports_no_snapshot_after_a_move.py)). Each of its steps confirms its locks at the node that runs the step.
They are at the new leader, and the view is at the former. Leaving that out would let it read on under a lock that is gone.
