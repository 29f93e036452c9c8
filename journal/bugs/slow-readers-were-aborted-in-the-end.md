# A reader that was slow to give way was aborted by a split or a move

**How it showed.** By reading. A split's last fence waited 3 s for a reader, and a forced handover of a leader half a second.

**Cause.** Both then went ahead, so that they would end.

**Fix.** Both now give up and try again, and the reader goes on giving way meanwhile. A leader waits half a second longer each time, up to 3 s. A split that never finds its readers gone is [called off](split-never-ended.md).
A writer's part at a partition where it has only read looks like a reader, and would never give way, so a draining leader asks its anchor.

**Test.** `a_move_is_called_off_rather_than_abort_a_reader`, `a_leader_hands_over_only_once_a_slow_reader_has_given_way`, `a_leader_does_not_take_a_writer_that_has_only_read_there_for_a_reader`.

**Cost.** While such a reader lasts, new transactions wait up to 3 s at a time, for half of the time; not measured. One new request is sent.

A writer that outlasts eight fences is still aborted. Its locks and writes lie where the old layout has its rows, so it must end before the handover, and a client can keep it open for as long as it likes. To wait for it with the fence up would
stall the tenant for that long, and to wait with the fence down would let overlapping writers put the move off for ever. The error is retryable, and nothing of the transaction is applied.

**Attacked.** An independent review drained a node with two of eight leaders under long writers and idle readers, with round trips of 2 to 20 ms. Each drain took about 10 s, as before, and no reader failed.
A leader's move has no limit on how long it waits for a reader, but no way was found for a client to keep one from giving way.
