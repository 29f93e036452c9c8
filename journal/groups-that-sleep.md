# Raft groups with no timers

**Problem.** A node holds thousands of replicas, nearly all idle, and an idle tenant must cost almost
nothing (R8). Textbook Raft has a heartbeat and an election timer for each group. TiKV reported that
heartbeats alone fill a core at 30,000 groups. Worse, when a node dies every group that it led holds
an election at once, each costing three flushes on two nodes, just when the survivors are busiest.

**Options.** None but the last was built; the reasons are from reading, not from measuring.

1. `openraft`. It has tasks and a ticker for each group, so the cost stays.
2. TiKV's hibernation: timers run, and stop when a group is quiet. Failure of a node still has to
   wake every group, and its known bugs are about a follower that cannot find a sleeping leader.
3. No timers at all. Nodes pulse each other five times a second. A group is ticked only while it has
   something unanswered, and `raft`'s own `tick` is never called. An election starts only when a
   request wants a leader.

**Decision.** The third. A dead node's idle tenants stay leaderless until somebody wants them, which
spreads their elections over the time in which they are used. It also removes `raft`'s one use of
global randomness, the election timeout, so the simulator needs no patch.

**What it costs.** The first request to a group that has left memory (after a minute) or lost its
leader pays for an election: three flushes in a row. Resuming as leader without one would be safe in
the same process, but needs `raft` to be put in a state that it has no constructor for.

**Reads.** `raft`'s ReadIndex has a stale-read trap and ties each confirmation to a group's
heartbeat. We ask our own question instead, "have you heard of a later term?", which needs no tick
and shares an envelope with whatever else goes to that node. A transaction asks once: after that,
all that it reads under locks comes from one history that holds every commit acknowledged before it
began, even if its leader is deposed meanwhile.

**Wrong guesses.** That a group would always be woken by somebody when it mattered. The simulator
found several that were not: a move whose leader fell asleep, a removed replica that never heard of
it, a founder whose invitations were lost. Each is in [bugs/early.md](bugs/early.md). Nodes now also compare notes every
half minute, which is the safety net that timers are in textbook Raft.
