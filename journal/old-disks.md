# A restarted node asks what it promised

**Problem.** Raft is safe only if a replica never forgets a vote or an acknowledged entry. A node may
come back on a copy of its disk that was taken while it ran, and nothing on that disk says so (R6).
With one lagging replica beside it, it can elect a leader that lacks a commit (hazard H1).

**Options.**

1. A boot counter, or a clean-shutdown mark. A copy has those too.
2. Treat every restart as an empty disk, and refill. Safe, and a rolling restart copies all data.
3. Wake each group and wait for its leader to catch it up. Correct with three replicas, and it costs
   an election for each idle tenant on each restart.
4. Ask the peers, in one message each, for the term and the end of the log of every partition that
   is shared. They answer from a small record, without loading a replica.

**Decision.** The fourth; the rules are P1 to P4 in `multiraft/src/recovery/rejoin.rs`. A replica that turns
out to be up to date is never woken. One that is behind *owes* the longest log that was reported, and
until it has it, votes only for a candidate that does.

It must hear from **all** other members. The design also allowed "a leader confirmed by a majority
without it". With three replicas that is the same two nodes, and with five it leaves a hole: a
candidate that is cut off may hold the old vote, and win with it later. So we left it out, at the
price that a node which restarts while another is away waits for it, or for `fleet forget`.

**Three cases needed a proof that there is no past,** or ordinary work would have waited for a dead
node: a node whose identity was made by the running process; a partition created while this process
ran; and a learner that was added, by a majority without it, after its leader learned of this run.
The last is what lets a dead node's replicas be rebuilt on a node that has itself restarted once.

**Runs are told apart by a random number,** and [ordered by a counter](going-on-by-proof.md) that peers correct.
Messages name the run that they are for, because a
leader's heartbeat says "commit up to what you told me you had", and the new run may not have it.

Who need not be heard from is in [disks-given-up.md](disks-given-up.md).

**The test** is the story `old_disk_meets_laggard` in the simulator, and old copies are one of its
random faults.
