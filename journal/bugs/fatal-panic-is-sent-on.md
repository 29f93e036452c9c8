# A step that ended its leader with a panic was sent to the next

**How it showed.** By reading: no input is known that panics under a lock on shared state.

**Cause.** A gateway could not tell that death from any other, and so tried the step again. And the panic unwound before the process ended,
which freed the lock, so that destructors and other threads could act on what it had left half changed.

**Fix.** Such a panic no longer unwinds. The node keeps the lock, tells the gateway at the far end of each of its links, and ends 200 ms
later. A gateway that hears this sends no step again that was under way, whether it was lost at its anchor or at another partition. The
warning is only a message: if the lock is the link's own, or the gateway is of another cell and has no link to that node, it is not heard.

**Test.** `a_panic_under_a_shared_lock_ends_the_process_without_freeing_it`, and
`a_step_is_not_sent_again_if_its_leader_said_that_a_panic_was_ending_it`. With a panic planted in a real build, one node of three ended, three times in three.

**Cost.** At such a death, other tenants' first steps too get a 40001 that would have been retried, and the failover begins 200 ms later.
One more kind of message between nodes.

**Attacked.** An independent review only read it: the order of the hooks, the count of guards when a budget interrupts work, and both places
that send a step again. It found nothing.
