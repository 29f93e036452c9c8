# An exhaustive model whose nodes are the real ones

**Problem.** Two ways to lose a commit were found from outside, and both lay where two mechanisms meet that are each safe alone: a move and a
zone, and `forget` and an old disk. The second takes six steps in one order, and 200,000 random seeds had missed it. Chance is a poor way
to find a short, exact sequence.

**Options.**
1. A specification, in TLA+ or as `stateright` actors, that restates Raft and the recall. Every message can be interleaved. But it checks
   the restatement. Neither bug was in a rule that anyone had written down: one was a line that loaded a set from the disk.
2. Real hosts, with every message interleaved. Raft's node cannot be cloned, and three of them would not get through one election.
3. Real hosts, with coarse steps: some machines run together until nothing more happens, or until the n-th write to a log.

**Decision.** The third (`multiraft/src/host/model`), searched breadth first by `stateright`. A state is the list of its steps, and is rebuilt
by replaying them, which takes about half a millisecond. States are told apart by their disks, and by all memory but timers. The model's own part
is a shell of a hundred lines, a client, and what the layer above does with an order or a disk's name.

One machine at a time may lose data, and another only once all have met and caught up. Without that rule every scenario ends in two
losses, which nothing survives.

**It finds the known bugs.** On e1f23b6 itself it found the crowded zone in 260 states, and the old `forget` in 17,892, with the very
steps of the report. `make regressions` takes each fix out again:

| fix taken out | states until found | steps |
| --- | --- | --- |
| zones in a move (R13) | 246 | order; run until the 12th log write; lose a zone |
| an old disk's `forget` | 207 | forget; copy; all meet; commit without one; restart on the copy; read |
| recalling at all (H1) | 538 | copy; commit without one; restart on the copy; read with that one |
| going on without a replaced disk | 21 | restart one; empty another; read |
| not doing so beside a copied disk | 475 | copy; commit without one; restart on the copy; empty the other holder; read |

**It found two new ones,** both in serving after a zone is lost, and neither a wrong answer: a replaced leader that would not vote for a new
member, and a lost answer to a snapshot. [bugs/early.md](bugs/early.md) has them. The simulator cannot see either, since it allows a partition far longer to recover.

**What `make model` covers.** Each scenario has one write, and up to one further election (two for the first). None failed at 7a1dbf3.

| scenario | states | steps tried | longest history |
| --- | --- | --- | --- |
| an old disk, and a restart | 77,677 | 808,195 | 15 |
| `forget`, and an old disk | 93,212 | 997,081 | 17 |
| an empty disk, its former one, and a restart | 175,918 | 1,654,799 | 17 |
| those two disks, and repair | 22,280 | 233,602 | 14 |
| an empty disk, and one that is seen to be old | 62,388 | 675,552 | 16 |
| two orders among five machines, interrupted anywhere | 641 | 6,799 | 7 |
| a move, a paused node and an old disk | 14,721 | 247,472 | 16 |
| a move, a paused node, an interruption and a restart | 84,357 | 1,517,599 | 13 |

A restart then left no proof that a disk is current, and now does. So the three scenarios with one are checked a second time with a power cut in its place, which the figures here and below leave out. That has been run only within the bounds of `make test`.

`LARGE_MODEL=1 cargo test --release --workspace --lib NAME` runs one. With an old, an empty and a former disk all at once, the search had not ended after seven minutes.

More came with [going-on-by-proof.md](going-on-by-proof.md): a snapshot beside an empty disk, two copies, two snapshots that a peer has seen overtaken, power cuts, a copy
that runs beside its original, and two in which the members change across a `forget`. Where several machines lose data at once, the partition may wait, but must lose nothing.
Another puts a disk of another cluster into any machine, with an equal or a later list of members. Its links follow the handshake's own `ClusterId::is_same`, and with that check taken out the model fails.

**What it takes.** A step costs from one to four milliseconds of one core. The widest of the later searches still grows eightfold with a step of depth, so six of them are cut at a depth. Those of the table above are not.
The scenarios run side by side, since one uses a single core until it has some thousands of states.

| scenario | steps after its opening, at most | states | steps tried | minutes of one core |
| --- | --- | --- | --- | --- |
| two disks that are seen to be old | 8 | 28,174 | 194,865 | 3 |
| power cuts | 8 | 29,255 | 209,183 | 4 |
| a copy beside its original | 7 | 101,601 | 489,793 | 7 |
| an empty disk beside a snapshot | 8 | 34,809 | 295,863 | 4 |
| an old disk, and an absent node whose members were left | 3 | 14,596 | 207,277 | 13 |
| a disk of another cluster | 6 | 24,350 | 129,611 | 5 |

None failed. Three of the first table were run again after those changes, and have about kept their size: 21,991, 641 and 17,634 states. From that, all of `make model` should take about four hours of one core, or half an hour on eight.
That is an estimate: it has not been run in one piece since.

**Wrong guesses.**
- With no fault at all, the first version had 637 states. They differed in which links had last been up, and in what the log had truncated.
  Every run now begins on new links, and no checkpoint is taken: 16 states.
- The first scenario for zones passed on the faulty code, because the lowest ids happened to pair up within their zones.
- So did the first for `forget`. A loss counted as repaired only after a client's request, and that spent the history's one write.
  A model that passes says little until it has been seen to fail.

**Left out:** late and reordered messages, a crash between a send and the flush beside it, truncated logs, several partitions, the control
plane, and going on from a last replica. The simulator has those. The rest of the handshake, and how a blank node joins a cluster, are checked on real processes ([cluster-identity.md](cluster-identity.md)).
`make test` runs each scenario from a fixed opening or with few steps; `make model` runs them within the bounds above.
