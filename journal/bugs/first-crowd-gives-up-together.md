# The last of a new database's first crowd were aborted

**How it showed.** 32 clients began at once in a new database. Each read one row, worked for 0.8 s, and wrote it. Ten got 40001, and none did once their kind was known.

**Cause.** Those who had waited 8 s for the serial lock on a guess took their update locks as guesses too, for 8 s more, and then all read the row together. By then those ahead had shown that this very read is written.

**Fix.** An upgrade that has been seen in the statement's own context is waited for like any expected conflict, unless the transaction has already outwaited one. No answer depends on it (SOFT-1).

**Test.** `the_first_crowd_of_a_new_database_takes_turns_to_its_end`.

**Cost.** Such a read can now wait for 30 s in a queue that moves, where it used to go on after 16 s and fail. The shops were not measured again. Nothing stored has changed, and a statement's advice and the word that frees the serial lock each carry one more flag.

**Attacked.** An independent review ran crowds of 16 to 60 with pauses of 0.8 to 20 s, whole and split, on real processes, and the split story on 25 seeds. No update was lost in any.
- The wait for the update lock began afresh, so a read took 38 s in a queue that moved and 9 s behind idle holders. It now counts its wait for the serial lock, and waits 2 s behind idle holders as before: `a_conflict_that_is_learned_in_the_queue_does_not_lengthen_the_wait_behind_idle_holders`. Both of its cases were seen over their limits on real processes without that.
- The split story failed on two seeds, with 40001 and not with a stale answer. Everybody gave up on the serial lock after 1.2 s although its first holder had finished, and those at a partition that had not yet heard what was learned then waited as guesses.
  A holder elsewhere sends its renewal and its release separately, and a release that comes first does not count as a move of the queue. The release now says that it was renewed: `the_queue_for_the_serial_lock_moves_when_a_holder_at_another_partition_finishes`.
- A crowd whose pauses are over a second gives up before anything is learned, also in a whole database. That [stays open](../waits-that-remain.md).

A second review read those two fixes and ran more first crowds on real processes, whole and split. No update was lost. The former script of the split crowd passed twice on its own, and its story in the simulator is as strict.
But with eight crowds at once on a busy machine, two of three split crowds of 32, with pauses of 0.7 or 0.8 s, lost six and seven. So a pause of under a second can be enough.
In crowds of 55 the longest read took 31 s when whole and 34 s when split, and once 38 s, when whole, beside other loads. Why those passed 30 s was not established.
