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

**Sequences.** The anchor of a split transaction draws at the home, which must show that it leads. An anchor with no replica of the home asks one of the home's followers for its word while it draws,
so a draw takes one round trip from everywhere. If the word does not fit, the home confirms as before, and values from another term are skipped.

That was built, taken out (05dcd1da), and put back. A story had cut the home off from its followers, and demanded that no value be drawn, while the anchor still reached those followers.
The story asked for more than R1 does: the leader and the witness are a majority, and neither had seen a later term when the statement was under way, so no heir could have drawn before it began.
It now cuts the anchor off from them too, and demands the same. A second story lets an heir be elected first, of which the old leader has not heard.
