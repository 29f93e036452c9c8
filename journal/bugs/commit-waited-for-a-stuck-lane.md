# A commit at a healthy partition hung for as long as another was down

**How it showed.** After a COMMIT across partitions had failed because one was down, the next commit through the same node got no answer.

**Cause.** The anchor had prepared, and kept its ticket's lane locked until it could settle. The gateway gave that lane to its next commit. The
lane's lock belongs to a transaction of its own, so the limit on waiting for a prepared commit did not apply.

**Fix.** A commit of a split tenant that fails for want of a leader says that it lingers, and its lane is never used again. Whoever meets a
stuck lane all the same, because its commit was acknowledged or resolved, gets 40001 after 10 s, and that gives the lane up too.

**Test.** `a_commit_that_is_stuck_at_one_partition_holds_up_no_later_one_of_its_gateway`, `a_commit_does_not_wait_for_ever_for_a_lane_that_is_stuck`.

**Cost.** One more lane for each such failure, and so one more row at each partition that uses it, until it expires.

**Attacked.** An independent review only read the fix and reran its script, and found nothing.
