# The last of a new database's first crowd were aborted

**How it showed.** 32 clients began at once in a new database. Each read one row, worked for 0.8 s, and wrote it. Ten got 40001, and none did once their kind was known.

**Cause.** Those who had waited 8 s for the serial lock on a guess took their update locks as guesses too, for 8 s more, and then all read the row together. By then those ahead had shown that this very read is written.

**Fix.** An upgrade that has been seen in the statement's own context is waited for like any expected conflict, unless the transaction has already outwaited one. No answer depends on it (SOFT-1).

**Test.** `the_first_crowd_of_a_new_database_takes_turns_to_its_end`. On a split tenant the same story still ends in a stale read in the simulator, though one run on real processes lost none. That [stays open](../tests/known-issues/isolation/first_crowd_of_a_split_database_is_aborted.py).

**Cost.** Such a read can now wait for 38 s in a queue that moves, where it used to go on after 16 s and fail, and for 7 s behind idle holders, where it was 3 s. The shops were not measured again. Nothing stored or sent has changed.
