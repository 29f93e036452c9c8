# Locks outlived their session when the call that would free them did not arrive

**How it showed.** A transaction sent a 3 MB parameter while a neighbour's 100 MB one was on the same link. It got 40001, rolled back and
left, and its row stayed locked until the leader moved. By reading, and then in the simulator: a session that ended while its leader
was draining left its advisory locks behind, if the handover was then given up.

**Cause.** A gateway takes a call that was not sent to mean that the link is gone, and has taken the transaction along. But a sound link also
refused calls: with 64 MiB queued, with 65,536 calls open, and if one was too large for a frame. And `Unlock` looked for the leader like
new work, which a draining leader keeps out.

**Fix.** A sound link takes every call that fits a frame. Its queue is bounded by the number of calls, and by the budgets of the callers,
who keep their requests anyway. At 65,536 open calls it is severed, since waiting could deadlock. A step that fails on its way
is followed by a rollback, and one that is too large gets 54000 and not 40001. `Unlock` goes straight to the node that has the locks.

**Test.** `a_link_that_is_full_still_takes_calls`, `advisory_locks_go_with_their_session_while_the_leader_drains`. `a_link_with_too_many_open_calls_is_severed`,
`a_statement_that_no_link_can_carry_is_not_to_be_retried_and_leaves_no_lock`.

**Cost.** A statement of over 2 MiB waits behind those that are queued on its link, at up to 250 MB/s, and cannot be stopped until it has
arrived. It used to fail. Not measured.

**Attacked.** An independent review reran the script, and had twelve sessions keep sending 60 MB across one link, whose far end it then paused. The gateway's memory stayed at 1.5 GB,
and a neighbour's small statements were not delayed. Its statements of 3 MB waited 4 s and ignored their timeout ([since fixed](large-statement-waited-for-a-neighbours.md)). A wait for an advisory lock at another partition that has timed out stays queued there, and may hold the lock, until
that partition's watcher ends it within about a second. It did not open 65,536 calls.
