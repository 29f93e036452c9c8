# A reader that looked at a sequence after a move got 40001

**How it showed.** `BEGIN READ ONLY`, a query, a move of the whole database's leader, and then what `pg_dump` asks of each sequence. `pg_xact_status` failed alike. The promise check reported it as `reader-aborted`.

**Cause.** A reader of a snapshot goes on at its former leader. But sequences and outcomes are in no snapshot, and it asked that leader for them.

**Fix.** It asks whoever leads now, as a split database's transactions always did (`PresentLeaders` in `transaction/src/handover.rs`).

**Test.** `a_reader_whose_leader_has_moved_hears_of_sequences_and_outcomes_from_the_present_one`.

**Cost.** A round of confirmation for each sequence that a reader of a snapshot looks at. Not measured.
