# Retirement failed a call whose write had committed

**Found by.** An independent test.

**How it showed.** With `--retire always`, or at a node that stopped, asyncpg's `pool.execute` raised for a write that was applied. An application that tried again wrote twice.

**Cause.** The FATAL went behind the answer to the write. That pool resets a connection within the same call.

**Fix.** RETIRE-9. A client that resets, or has yet to show that it does not, is ended behind its reset, in place of its next write or `BEGIN`, or once it has been silent for half a second. That holds for a shutdown too. A node that is cut off could not answer the reset, and waits for none.
The first attempt sent the FATAL behind the reset. asyncpg then lent some of those connections before it saw them closed, and lost their places in its pool, until it hung. So they are closed without a word.
An independent test then found sessions that were never ended: one that only read after a write, and a busy one at a node that was cut off. The ninth query in a row now counts as a write does.

**Test.** `a_connection_that_only_reads_after_a_write_is_retired_whether_or_not_it_has_ever_reset`, `a_node_that_is_cut_off_ends_a_busy_session_that_has_reset`, `no_connection_is_ended_between_a_write_and_the_reset_that_follows_it`, `a_write_is_followed_by_a_reset_until_the_client_has_shown_otherwise`.

**Cost.** A node that stops waits up to half a second longer for such a session.
