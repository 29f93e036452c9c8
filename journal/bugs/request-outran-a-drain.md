# A planned stop became a failover while an advisory lock was held

**Found by.** An independent test of clients.

**How it showed.** Without host names, SIGTERM to a leader's node ended the lock holders and listeners of other nodes, if any query came meanwhile.

**Cause.** The holder kept the drain going for its whole second. A new request waited only 0.7 s, and then asked a follower, which was elected before anything was carried.

**Fix.** A request that finds its leader draining waits for that second too.

**Test.** `a_request_that_waits_for_a_stopping_nodes_drain_has_no_other_leader_elected`.

**Cost.** If a leader is cut off in mid-drain, such a request looks elsewhere a second later.
