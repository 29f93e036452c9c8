# After a split, an insert took a key that was in use

**How it showed.** With no fault, an `INSERT` that ran at the moment of a handover made later ones overwrite saved rows, or repeat their primary keys. It took a floating table
with ids ahead of its sequence. The simulator found it about once in 9,000 seeds, and in one of them a later merge kept one of the two rows and said nothing.

**Cause.** Each partition takes up a handover when it hears the decision. An anchor that had done so surveyed the others for their last key, outside any transaction and without the layout's
version. One that had only prepared answered from its old index, and the rows that it was about to own were in a shadow, under no lock. So nobody reported them, the ceiling was too low, and the insert was a blind put.

**Fix.** A survey names its layout, and a partition answers only under that one, as it does for a transaction's part (FRESH-5 in `coordinator/src/route/fresh.rs`). The partition that gets a fresh row now looks
for the key first. If it is there, the transaction ends with 40001 and its anchor surveys again (FRESH-6). And a move that finds one key at two sources has the next round look again. If both still have it, the move
logs an error and gets no further until one of the rows is deleted (CATCH-UP-2). Counting rows at the handover would have been simpler, but the blind put miscounted them, so a tenant that it had hit could never have moved again.

All that reads a partition without a lock on the rows, and what it sees at a handover:

| Reader | At a handover |
|---|---|
| A survey | Was the bug. It waits for its layout, or is refused |
| SKIP LOCKED, NOWAIT's probe, `Find`, `Look`, the search for a new row's parent, sampling for statistics | They run in a transaction's part, which joined under the version, and the fence waits for its anchor. But a part outlives an anchor that was aborted or lost, and such a read leaves no lock whose confirmation would show that. It could then miss rows that had left. It now checks the version at each read |
| `Parents` and `whereabouts` | They hold only what the transaction has locked, and end with it |
| A read-only transaction or a backup of a whole tenant | It takes its view while it is anchored, so before the handover. One that the fence has aborted now takes none |
| A snapshot or a backup of a split tenant | It joins every partition under the version, and is anchored until it has all the views |
| `Probe` and `Neighbours` | May miss a row, or name its old partition. They only choose an anchor, and the row is then read under a lock |
| `Glance` | May miss a row, which the cutter then does without |
| `Sizes` | Waits for what is prepared. A census may be a second old, and so of the old layout. Nothing is refused without a new one |
| `Report` | Waits 250 ms for what is prepared. `db show` may add up sizes from both sides of the instant |
| Sequences, outcomes, idempotency keys and ids | Are in indexes that no move touches |
| The catalog, for a cut or a declared layout | Is read at the home, which keeps its own |
| The move's own reads | Are for one round (COPY-2, MOVE-2) |

**Test.** In `sim/src/story/handovers.rs`: `an_id_in_use_is_not_taken_for_fresh_at_a_handover`, `an_insert_that_was_taken_for_fresh_replaces_no_row`, `a_move_does_not_keep_one_of_two_rows_with_one_key` and
`a_part_of_a_transaction_reads_nothing_without_locks_once_the_layout_has_changed`. The simulator's moves to a floating table now have clients that insert through the handover, on uneven disks, and `survey_ignores_the_layout` is a planted bug.

**Cost.** One more read by key for each fresh insert, and no further round trip; not measured. A tenant that already has two rows with one key cannot be split or merged until it deletes one. Two messages have a new field. Nothing stored changes its shape.

**Attacked.** An independent review read the fix, and took one database on real processes through over a hundred splits and merges between four layouts. Meanwhile clients drew ids of which a third were in use,
inserted children with random keys, and kept moving a few rows between partitions. No row was lost or repeated, and every move ended. With the fix taken out, the simulator fails at seed 179 of `sql`, where a move stops at two rows
with one key. That seed passes with the fix.
