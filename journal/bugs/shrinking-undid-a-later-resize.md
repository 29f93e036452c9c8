# A shrinking that was taken back undid a later resize

**How it showed.** In the simulator, in the attack on [the bound on a resize's wait](resize-waited-for-a-stuck-commit.md). A customer's shrinking waited for a commit that was stuck. Meanwhile an operator gave the database 50 MB, and was answered.
The shrinking then got 503, and the database had its former 10 MB.

**Cause.** The former size and rate were put back by an order that belonged to no call, and so could never be [overtaken](late-call-overtakes.md). That was so before, but only for a database that outgrew the new size, and mostly for some milliseconds.

**Fix.** That order is now part of the shrinking's call, so the directory refuses it if a later call has changed the database. The steward then counts, as it does after a crash, and takes the shrinking back if the database has outgrown it.

**Test.** `a_shrinking_that_is_taken_back_undoes_no_later_resize`, which failed without the fix, and `a_shrinking_that_was_outgrown_is_taken_back_though_another_call_has_overtaken_it` for the steward's part. On real processes, with two nodes down to hold the shrinking up, the operator's size was undone before the fix and kept after it.

**Cost.** A shrinking that was overtaken, or whose caller left, can stand though it got 503, if the database fits. No format or protocol changes.

**Attacked.** An independent review raced shrinkings with commits on five real processes, half of the time with one node paused. The caller waited or hung up, or was overtaken by a new rate, a customer's size or an operator's:
108 cases before the fix, and 198 each with it and with the correction below. No database was left holding more than its size, and no way back was refused as a repeat. With a node paused,
an operator's size was undone in 7 of 9 cases before the fix, and in none of 36 after. It did not try several cells, a split database or a crash. It found:

- **The fix gave a wrong answer, now corrected.** A call whose way back was refused got `Retry-After`, which says that nothing was changed, though its size or rate stood. Its node is now asked once more to confirm the call, and so no longer takes it for void.
  That costs one message. `a_shrinking_that_stands_is_not_answered_as_void` failed without it. On real processes it showed in 34 of 198 cases, and in none afterwards.
- **Still open: a way back that is prompt undoes a later resize.** ORDER-5 lets an order through that reaches the directory within 20 ms of its call's arrival. An operator's resize, sent up to 12 ms after a shrinking that was then refused,
  was answered and undone in 13 of 90 cases, both before the fix and after it (`a_shrinking_that_is_taken_back_at_once_undoes_no_later_resize`, expected to fail).
- **Still open: the steward puts back the size, and not the rate.** So a call that gives both, and is overtaken or hung up on, can be left half made. Before the fix the call's own way back put back both, unless its node had crashed.
  The rate was checked against the quota, and the caller is told 503 or nothing (`a_shrinking_that_the_steward_takes_back_leaves_no_new_rate`, expected to fail).
- **As before,** a customer's second resize that stays below the former size can be answered without a count, and is taken back if the database has outgrown it.

Another review read the correction, and found it no worse than before. A wrong `Retry-After` remains if that confirmation is lost, or the caller may have left. That was not reproduced.
