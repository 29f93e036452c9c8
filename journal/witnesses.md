# A gateway as its leader's witness

**Problem.** Before a transaction's first answer, its leader must hear from a majority that no later
leader exists (R1). For a lone SELECT that round cost about as much as the statement: it parks the task,
wakes the replication task twice, and adds a trip between nodes. Leases would save it, but hang on clocks.

**The observation.** The round asks a follower whether it has seen a later term, at some moment after the
client sent its statement. But in two cases of three, the statement has just come through a follower's own node.
That node can look at its replica's term as it forwards the statement, and send the answer along.

**What makes it safe.**

- A replica offers its word only after it has answered a real round, and owes nothing from a recall (R6).
- Its word names its term and its run, so that of a process which has been succeeded counts for nothing.
- It takes its word back before any message of a later term leaves, and when it is closed or evicted.
- The leader takes the word only from a node that makes a majority with it, under the members that Raft
  is using. The applied members were the first choice, and would have been wrong: they can lag two changes behind.

A client on the leader's own node, or on a node without a replica, still costs a share of a round. So
this does most for small clusters. Split transactions do not use it, since they must also show that their locks stand.

**Measured.** pgbench select-only, 64 clients, three nodes on 8 cores of a busy machine: from 40,000 to
47,000 tps at 117 to 141 µs of CPU each, to 82,000 at 73 µs in one run, and 80,000 to 89,000 with 128 clients.

**Sequences: built, and taken out again (42954be8).** The anchor of a split transaction draws at the home, which must show that it leads. An anchor with no replica of the home asked one of the home's followers for its word while it drew,
so a draw took one round trip from everywhere. But `a_sequence_is_not_drawn_from_at_a_leader_that_may_have_been_replaced` then failed: it cuts the home off from its followers, and the anchor still reaches those.
By reading the value is right, since the witness has seen no later term. To bring this back, first replace that story with one in which a successor has really drawn further, and have it checked.
