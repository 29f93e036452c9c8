# A COMMIT at a node that was stopping got FATAL in place of ReadyForQuery

**How it showed.** A COMMIT in the extended protocol succeeded after SIGTERM, and its client heard 57P01, which means that the outcome is
unknown.

**Cause.** The session looked at the shutdown before each message, also between an Execute and its Sync.

**Fix.** It looks only after ReadyForQuery.

**Test.** `a_commit_is_answered_in_full_by_a_node_that_is_stopping`.

**Cost.** A client that withholds its Sync keeps a stopping node for its five seconds of grace.

**Attacked.** An independent review ended ten transactions in ten ways after SIGTERM (a late Sync, statements after the COMMIT, AND CHAIN,
COPY, no block), at a leader and at another node. Each got its ReadyForQuery, and the rows were as the answers said.
