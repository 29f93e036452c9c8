# The count after a shrinking missed a commit that was still in the log

**How it showed.** `a_commit_and_a_shrinking_that_leaves_it_no_room_do_not_both_succeed` failed once [another fix](show-lagged-a-removal.md) had shifted its schedule.
A commit and a customer's shrinking both succeeded, and the database then held more than its size.

**Cause.** The commit had been judged by the former size and proposed. [The second count](commit-raced-a-shrinking.md) read what the leader had applied, which lacked it.

**Fix.** A leader that is told of a new size answers only once the commits that were inside its gate by then are applied everywhere (`Leader::await_commits`). A commit looks for a new size again once it is inside.

**Test.** That one, unchanged, `a_commit_that_waits_at_the_gate_is_judged_by_a_size_that_came_meanwhile` and `a_shrinking_waits_for_a_commit_that_has_passed_the_gate`.

**Cost.** A resize waits for the commits in flight, for at most 3 s. Not measured.

**Attacked.** The first fix waited only for what the leader had proposed. An independent review showed in the simulator, whole and split, that a commit which waited at a gate that a snapshot had closed was still judged by the former size,
and both succeeded. Nor did a resize wait for a commit that had passed the gate and had yet to reach a log. Both are fixed as above, and each test failed without its part.

A second independent review read those two parts for deadlocks, and found none: the second look at the size takes no lock, and its count gives up after half a second. **But the wait had no limit,** and a shrinking could stand though a leader had not been reached.
Both are [fixed](resize-waited-for-a-stuck-commit.md). On real processes, before that fix, a customer shrank a database to about what it held and enlarged it again, over and over, for a minute whole and a minute in three partitions,
beside six writers and two readers, while 14 nodes were killed. Of 319 shrinkings 259 stood. None of 18,548 acknowledged commits was lost, no refused one was applied, every sum was right, and no resize took over 0.4 s.
That run did not compare the bytes with the size.

**Still open.** A step that left its gateway with the former size, and reaches its leader only after the whole resize, is judged by that size. The simulator shows it with a `COMMIT` that is held up for 2 s:
`a_commit_that_is_on_its_way_throughout_a_shrinking_is_judged_by_the_new_size`, which is expected to fail. A step does not say how old its size is, so a leader cannot tell it from a larger one that it has missed. No fix was tried.
