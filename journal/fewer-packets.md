# Fewer packets

**Problem.** On separate machines a packet costs more than the statement that it carries: the kernel's work, and a thread woken at
each end. A leader asked both followers to confirm every transaction, and sent whatever it had as soon as it had it. And in a cell of
100, heartbeats took a tenth of a core on an idle node.

## Confirming with one follower
R1 needs a majority, so one follower of two. A round goes to the one with the shorter round trip, or to one that is at most twice as far if an
envelope for it is waiting anyway. The other is asked if no answer has come after the usual time and 4 ms more. The late one is then no longer
counted on, until it answers. So a follower that stalls delays one round of each partition by a few milliseconds, and one that is slow delays none.

Round trips are measured on all envelopes, as TCP's timestamps do it (`multiraft/src/messaging/round_trip.rs`). Timing the rounds alone was the first idea,
but the follower that is not asked would never be found to have become the quicker.

Every ten seconds a round goes to all. Otherwise a follower of a tenant that only reads would leave memory, and could not be a [witness](witnesses.md).

## Envelopes that wait for company
A node has a budget of 4,000 envelopes a second. Below it nothing waits. Above it envelopes leave oldest first at that rate, and none waits longer than
its peer's round trip or 2 ms. So the cost of talking to peers is nearly level once a node is busy, where it grew with the load.

With nine nodes every envelope then waited that long, and [the wait was cut to a quarter of a millisecond](where-the-time-goes.md#the-third-table). Now [only a node that is nearly full has one](batching-by-load.md#spending-idle-time).

Three rules were rejected without being built.
- *One question in flight to each peer,* as in Nagle's algorithm. It needs no timer, but a lone read can wait a whole round trip behind somebody else's.
- *A least gap between two envelopes to one peer.* It delays a lightly loaded node for nothing, and the runtime's timers are no finer than a millisecond. A node
  that is over its budget has an event every few hundred microseconds, and needs no timer.
- *Sending entries to the second follower late, or in batches.* That saves two packets of four, but every commit then waits for one chosen follower's disk.
  Commits go to both at once, and the quicker decides.

A commit was already announced with the next entry, and not by a message of its own.

**Simulated,** since the machine was too busy to carry the target load: 12 nodes in three zones, 2 ms apart, for one second. Of 520 tenants with
random replica sets, 40 have seven tenths of the transactions. Three fifths only confirm, and the rest confirm and commit. A simulated packet costs nothing, so the
times show only what waiting adds. One run each, by a harness that was not kept.

| envelopes for each transaction (median ms of a read, and of an order's two rounds) | 18,000 tps | 60,000 tps |
| --- | --- | --- |
| both followers are asked, and nothing waits | 5.2 (2.0, 7.1) | 3.6 (2.5, 7.8) |
| one follower is asked | 3.4 (2.0, 7.1) | 2.4 (2.5, 7.7) |
| **and 4,000 envelopes a second** | 2.6 (2.8, 8.2) | 0.8 (4.5, 10.9) |
| or 2,000 | 1.6 (4.8, 11.6) | 0.6 (5.8, 13.1) |

Asking one follower is free. The budget costs 1 to 3 ms, which a limit of 50 ms can spare on a node that is short of processor time. Half of it
saves few more packets where they matter, and costs most where they do not.

**Measured.** TCP segments between nodes for each transaction, from `ss` in a network namespace. Six nodes on four cores of a busy machine, `--rtt 2ms`,
200 tenants connected to their leaders, half of the transactions lone reads and half payments of four exchanges. Answers to clients are 2.5 more.

| at 2,450 tps, each pair in turn | before | after | the machine's load average |
| --- | --- | --- | --- |
| 12 s | 4.9 | 3.8 | 33 |
| 30 s | 3.9 | 3.4 | 60 to 80 |
| 30 s | 2.7 | 2.7 | 60 to 80 |

These say little. A node that waits for a core batches by itself, and at 400 tps a node no envelope waits for company.

About a fifth of those are bare acknowledgements. Linux sends one when a second small segment arrives before anything has gone back, and no socket option prevents it.

## A leader with a slow disk
Two followers are a majority, but `raft` 0.7 hands an entry over only once it is durable on this node. So a leader whose disk was slow made all its commits slow.
It now applies committed entries itself, up to the next change of members (REPLICA-2 in `multiraft/src/replica/mod.rs`), while its log is less than 8 MiB behind.
If the power fails its store may be ahead of its log. That could already happen with a copied disk, and the same code mends it.

Answering the client at the commit and applying later would have been less of a change, but a reader that takes no locks would miss that commit.

**A wrong step.** The log must not be truncated beyond what Raft has handed over. That limit was first put on the index that a flush records, which is
also how a replica knows that its snapshot has been flushed. No snapshot was ever installed, and 94 of the simulator's 118 tests said so.

## Heartbeats
Pulsing only the nodes that share a replica was the plan. But placement, names, `fleet forget` and the test for being cut off all take a link to mean that
its node ran a second ago, and most of those links join nodes that share nothing. So every node must still learn of every death soon, without listening to everyone.

- Pulses go to all, every 200 ms in a cell of up to twelve nodes, and 100 ms more seldom for each further node: every 9 s in a cell of 100. Each says when the next is due. News, such as a stalled log, goes at once.
- A link is pinged only while something waits on it: a call, an open transaction, or messages that get no answer. Every node always has a call open to the directory's leader, so those two watch each other.
- A node that gives a link up alerts all its peers. Each then pings all its own links for a second, and gives up those that it finds silent itself. Nobody takes another's word.
- One timer serves all links. Each had its own, which alone woke an idle node a thousand times a second.

With 100 idle node processes on one busy machine, the median node took 2.0% of a core and sent 40 segments a second, and the busiest, which is presumably the directory's leader, 6.8%.
A node that was then paused was given up by the first peer after 0.8 s, and by all 99 after 1.4 s.

**The aim of 1% is missed.** What is left is mostly timers: the workers still wake 92 times a second (1.2%), and the scheduler's watch 158 times (0.5%), once or twice
after each of those. The hosts' tick, the links' tick and the fair shares' round each have a timer of their own, and could share one or sleep.

A cut between two nodes of a large cell that have nothing to say to each other is noticed only after ten seconds, or 0.6 s after the first call.
