# A connection that only pinged was never retired

**Found by.** The test of pgx's pings, which failed now and then.

**How it showed.** After a move, a pool that sent only its checks stayed at the former leader. The test had been given a working session beside the pings, which hid that.

**Cause.** A node learned of its successor only when a statement looked for the leader. Until then it took the name to lead to itself.

**Fix.** When it reviews its pools, it asks its own replica who has taken over. That sends no message.

**Test.** `no_ping_of_pgx_fails_or_is_told_of_a_transaction_after_a_move`, with nothing but pings again.

**Cost.** None.
