# Repair, draining and moving are one mechanism

**Problem.** Replicas move for four reasons: a disk was replaced, a node stays dead, a node is drained,
or an operator says so. Each must survive the crash of anything, the controller included.

**Chosen.** A tenant's record holds where it is going. A steward at the directory's leader writes that,
reshapes the group, and writes that it has arrived. A pure function (`placement`) says what the voters
should be, and is applied to the destination as readily as to the origin, so a move whose target dies is
mended like any other placement. Reshaping without recording first would save a commit, but a node
could then hold a replica that the directory does not know of, and be called drained.

An empty disk on a node with 9,000 replicas was rebuilt in 34 s, 64 at a time, with `--disk fsync=2ms`.

**What the trials found.**
- *A disk that is lost again while it is rebuilt stopped the cluster for good.* A group went from three
  voters to four and back, and for that moment the machine's two dead disks were half of it. Now a dead
  voter is removed before the learner is promoted. Two live voters of two need no more than two of three
  did, when the third was dead. That left the same hole for a live voter and its successor in one zone, so
  both cases are now a *swap* by joint consensus, which survives the loss of the pair or of any one node.
- *A replaced disk that came back waited for ever* to hear from its successor, about replicas that were no
  longer its own. It now gives them up once a peer with a longer log says so.
- *Concurrent repairs chose the same heir:* a dead node's 12 replicas left loads of 13, 21, 16 and 13.
  With placements counted before the mirror sees them, 24 replicas left 31, 32, 30 and 30.
