# A reader was lost if a leader handed over while it was asked about a sequence

**How it showed.** By reading, and then in the simulator, where a reader kept selecting a sequence's `last_value` while its leader moved.

**Cause.** Sequences and outcomes are in no view, so a reader asks the present leader, which must be confirmed before it answers. The reader has no transaction there for a drain to wait for, and the handover failed the confirmation.

**Fix.** These two questions change nothing, so they are put again for up to 5 s.

**Test.** `a_reader_asks_about_sequences_and_outcomes_while_leaders_hand_over`.

**Cost.** If the leader is really lost, and no heir is found, the error can come up to 5 s later. Not measured.

**Attacked.** An independent review read it: each try is confirmed by the leader that answers it. In [its runs](reader-lost-with-a-later-leadership.md) every reader asked for a sequence's `last_value` and for the status of an acknowledged commit, and no answer was stale.
