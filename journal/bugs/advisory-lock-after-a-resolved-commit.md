# A session was told of an advisory lock that the leader had taken back

**How it showed.** In a split tenant, `UPDATE ...; SELECT pg_advisory_lock(k)` succeeded while another partition's leader died, and a second
session got k too. With `pg_advisory_unlock`, k stayed locked for good.

**Cause.** The leader did not know the commit's outcome, so its reply had no effects and it undid what the step had done to the session's
locks (A3). The gateway then believed the receipt, which had them.

**Fix.** A step that changes a session's locks does not also commit writes. The gateway hears of the locks first, and commits in a step of
its own.

**Test.** `a_session_has_the_advisory_lock_that_it_is_told_of_after_a_commit_that_was_resolved`.

**Cost.** One more round trip for such a statement, and the gateway does not retry its commit by itself.

**Attacked.** An independent review had twelve sessions take and free locks along with writes to three partitions, in six forms (scripts,
pipelines, blocks, WITH, `unlock_all`), about 4,000 times, while a node that led some of the partitions was killed twice. A second session
tried each lock. Each answer was true, or else the holder's next statement ended its connection, as documented.
