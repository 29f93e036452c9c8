# A shrinking that was taken back undid a later resize

**How it showed.** In the simulator, in the attack on [the bound on a resize's wait](bug-resize-waited-for-a-stuck-commit.md). A customer's shrinking waited for a commit that was stuck. Meanwhile an operator gave the database 50 MB, and was answered.
The shrinking then got 503, and the database had its former 10 MB.

**Cause.** The former size and rate were put back by an order that belonged to no call, and so could never be [overtaken](bug-late-call-overtakes.md). That was so before, but only for a database that outgrew the new size, and mostly for some milliseconds.

**Fix.** That order is now part of the shrinking's call, so the directory refuses it if a later call has changed the database. The steward then counts, as it does after a crash, and takes the shrinking back if the database has outgrown it.

**Test.** `a_shrinking_that_is_taken_back_undoes_no_later_resize`, which failed without the fix, and `a_shrinking_that_was_outgrown_is_taken_back_though_another_call_has_overtaken_it` for the steward's part. On real processes, with two nodes down to hold the shrinking up, the operator's size was undone before the fix and kept after it.

**Cost.** A shrinking that was overtaken, or whose caller left, can stand though it got 503, if the database fits. No format or protocol changes.

**Attacked.** Not yet by anyone but its author. By reading, a shrinking that is sent again before the steward has counted is answered without a count, since the size is no smaller. It is still taken back if the database has outgrown it.
