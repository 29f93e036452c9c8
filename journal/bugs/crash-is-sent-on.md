# A statement that crashed its leader was sent to the next

**Found by.** An independent test under stress.

**How it showed.** A DO block overflowed the leader's stack, was sent again, and ended a second node.

**Cause.** Only a panic warned the gateways. Also, a step that was lost while it tried another anchor went on without the small budget, and the parts
of `CREATE INDEX CONCURRENTLY` were sent again in spite of a warning.

**Fix.** A handler of the fatal signals holds the thread that crashed until every peer has answered the warning, for two seconds at most. The two
other paths heed the same rules.

**Test.** `a_crash_ends_the_process_only_after_the_warning`, with a real overflow, fault and abort, and
`a_statement_is_sent_again_if_its_leader_was_killed_but_not_if_that_crashed`.

**Cost.** At a crash, other tenants' first statements too get 40001. No warning leaves if the thread holds a lock that the links need, or if the
kernel kills the node. Then only the small budget protects the next leader.
