# The count after a shrinking missed a commit that was still in the log

**How it showed.** `a_commit_and_a_shrinking_that_leaves_it_no_room_do_not_both_succeed` failed once [another fix](bug-show-lagged-a-removal.md) had shifted its schedule.
A commit and a customer's shrinking both succeeded, and the database then held more than its size.

**Cause.** The commit had been judged by the former size and proposed. [The second count](bug-commit-raced-a-shrinking.md) read what the leader had applied, which lacked it.

**Fix.** A leader that is told of a new size answers only once it has applied all that it had proposed by then (`Leader::await_proposed`).

**Test.** That one, unchanged.

**Cost.** A resize logs one empty entry in each partition that has a commit in flight, and waits for it.
