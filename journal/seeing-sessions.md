# Sessions are found by asking every node, at a price

**Problem.** A session lives on whichever node its client reached, its transaction at a leader, and its locks perhaps at several.
`pg_stat_activity` showed a session only itself, so nobody could see who held a lock, or stop them.

**Finding the sessions.** Only the third was built; the others fail on what they cost when nobody looks.
1. *The leader remembers who has sent it steps.* It never hears of a session that is idle or has only said BEGIN, and forgets all in a failover.
2. *Gateways register with the tenant's home.* A look then asks only the nodes that matter. But every login wakes the tenant, and an idle
   connection must register again with each new leader, which needs a timer (R8).
3. *Ask every node* (chosen, `gateway/src/monitoring/survey.rs`). Nothing is kept, so nothing can be stale, and the same message brings back the locks of
   whichever partitions a node leads, so split tenants need no code of their own. It costs a message for each node of the fleet. So a tenant's
   surveys take turns, each is followed by a pause of 2 ms for each node that answered, and those who wait together share one answer. At 1,000
   nodes that is one look in two seconds. If thousands of tenants come to poll a fleet of that size, option 2 is the next step.

I first meant to let the connections bound the queue. But a call to the own node goes on in a task of its own when its caller gives up, so a loop of
statements with a timeout of 1 ms could have queued without end. The queue has its own bound.

**Counting statements.** At the leader they would be in one place, but be lost with each move, and miss the commit and the network. They are counted at the
gateway. A table for each session would need no atomics, but its memory and the cost of a look grow with sessions times statements. So the counters are the
tenant's, and a session keeps a small map from a text's hash to them.

**What a statement pays.** A copy of at most 1 KiB and two or three locks that are the session's own, four or five readings of a clock, a hash of the text, and four
atomic updates. A transaction also enters and leaves a sharded map from its id to its process id (`backend/src/owners.rs`), which spares the lock table
any knowledge of sessions. None of that allocates once the session has seen the text.

On three nodes of a busy machine, `perf` gave those functions 0.2% of the nodes' CPU under pgbench's usual transaction, and 0.3% under `-S`. All readings of
clocks, old and new, came to 0.6% and 0.9%. One client that polled `pg_stat_activity` got 200 answers a second, as the pauses allow, and 200 clients
got 2,750 by sharing them.

**Process ids** had seven bits of the node's random id and a serial that began at 1. Among 80 nodes about 25 pairs share those bits, and would have
given out the same ids from their first login on. A number from the directory would be exact, but is one more stored thing that a login depends on (R12). Nodes that
share their bits now see that from their links, and deal the serials out among themselves.
