# A move held a very large row in memory several times over

**How it showed.** Rows of 100 MiB left a node of 640 MiB well under its memory while they were written. A split took it past that.

**Cause.** A move joined each row's [pieces](../large-rows.md), sent it whole, and cut it up again. It was in up to three forms at once, charged to nobody, and a target could be sent one by each source.

**Fix.** A move copies rows as they are stored, with their pointers, and then their pieces, a megabyte at a time (OVERFLOW-5). In a bulk copy the target fetches them from the source, in the transaction that writes the row
and the cursor. In catch-up, and when entries follow their parent, they pass through the home. Nothing assembles a row of a shadow any more. One that changes between the reading of its pointers and of its pieces
is torn in the shadow, but that change is noted like any other, so the row is replaced before the handover.

**Test.** `a_split_holds_no_large_row_in_memory`. That rows arrive whole, and leave no pieces behind: `a_move_leaves_large_rows_with_just_their_pieces_though_they_keep_changing` and
`large_rows_that_change_or_follow_their_parents_during_moves_arrive_whole`.

**Cost.** A round trip for each megabyte of a large row, and in catch-up two; not measured. Catch-up writes a large row again even if the shadow has it already.
A floating row whose family's column is out of line is placed as if that were NULL, which only puts it in a worse place. Three new requests are sent; nothing stored changes.

**Attacked.** An independent review split, cut again and merged 30 times on real processes, and killed a node in 17 of them. Meanwhile clients grew, shrank, deleted and inserted again rows of up to 6 MB that were floating, under a parent,
or copied, changed their families and their parents', some to values that are out of line, and in half of the moves also truncated or dropped a table of such rows. After each move every row had the digest that its writer expected,
and one under a parent was also found through that. That no pieces stay behind when entries follow their parent was only read. `a_split_holds_no_large_row_in_memory` has the rows and limits of the script that it replaced, on two cores, where that script still showed the bug before the fix.
