# A snapshot could not be imported after a move, a split or a merge

**Found by.** An independent test of the operator's tools.

**How it showed.** `pg_dump --jobs` failed with "invalid snapshot identifier".

**Cause.** The importer began at the present leader and under the present layout, and the views were with the former ones.

**Fix.** Its gateway finds the node that has the exporter's view. It begins there, under the layout of that time, and joins each other partition where its view is. It needs format 9.

**Test.** `a_snapshot_is_imported_after_moves_splits_and_merges`.

**Cost.** A request more for each partition, and one to every linked node if its leader has changed or the name is wrong. A session that holds advisory locks must stay with them, and still imports only if nothing has moved.

A gateway in another cell needed [a further fix](snapshot-was-not-imported-through-another-cell.md).
