# A reader that looked at a sequence after a move got 40001

**How it showed.** `BEGIN READ ONLY`, a query, a move of the whole database's leader, and then what `pg_dump` asks of each sequence. `pg_xact_status` failed alike. The promise check reported it as `reader-aborted`.

**Cause.** A reader of a snapshot goes on at its former leader. But sequences and outcomes are in no snapshot, and it asked that leader for them.

**Fix.** It asks whoever leads now, as a split database's transactions always did (`PresentLeaders` in `transaction/src/transfer/handover.rs`).

**Test.** `a_reader_whose_leader_has_moved_hears_of_sequences_and_outcomes_from_the_present_one`.

**Cost.** A round of confirmation for each sequence that a reader of a snapshot looks at. Not measured.

**Attacked.** An independent review kept a reader open through moves to other nodes, splits, merges, a kill of the new leader and a drop of the sequence, and ran `pg_dump` ten times during moves,
a split and a merge. None was aborted, and the values were the present ones.
