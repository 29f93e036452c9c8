# No change of members makes a partition less safe

**Problem.** The planners kept replicas in three zones, and the leader that carried a plan out knew no zones. Told to go from
(a, b, c) to (a', b', c'), it paired each joining replica with any that was to leave, and itself last. So the first swap was nearly always
across zones. Both ends were safe and the way between was not. 200,000 seeds had missed it, because no seeded run had zones.

**Options.**
1. *Have the steward order one replacement at a time, each within its zone.* That was the cure first written down. But the steward knows
   the voters only as of the last finished move, a goal changes in mid-move, and the directory's own moves have no record at all.
2. *Store each member's zone in the Raft configuration.* Then a leader needs nobody's word. But it changes what is stored, the groups
   that exist would have no zones, and a node's zone can change at a restart.
3. *The leader judges each change against the voters as they are* (chosen): `Goal::next_change` in `multiraft/src/goal.rs`, a pure function.
   Zones come from the nodes' own links, and from the order only for nodes that are away. Who is forgotten comes from the leader's own bars.

Only the third was built. The others differ in what they can promise, and not in speed.

**What is kept.** Three guarantees, each only if the voters have it already: a majority without any one node, a majority without any one zone,
and copies in more than one zone. A number such as "the largest zone's share" would forbid growing from two voters to three in two zones.
A swap needs no rule of its own: it survives a loss exactly when both its halves do.

**Data needs no further rule.** A commit may lie on the voter that leaves and one other. But that voter goes only by an entry that a majority of the
new voters hold, and with it they hold all before. The simulator checks this rather than believing it.

**Judging one step is not enough.** From (a, a, b) to (c, c, d), a step may land on three zones, and the next is then refused for good. So a step is
taken only if safe steps lead on from it. With three voters that search has at most 36 paths, and the first that works ends it.

**A refusal must end somewhere.** A drain is under way to c', which is then forgotten. Repair mends the *goal* to (a, b, a'), rightly for that goal, while c
still holds a replica. The leader refuses, and the steward gives the move up and plans from the real voters. It does so only if its own picture
agrees, or it would plan the same move twice a second. A test takes every fleet of five nodes in three zones and four states, 248,832 in all, and
finds no repair that a leader would refuse. It found one at first: a forgotten replica was counted when a zone was sought for a drained one.

**After `fleet forget`** a replica may be rebuilt in an occupied zone, which nothing did before. That made `up` untrue: a lost zone's new nodes were up
at once, with nothing on them, while another zone held two of three. Now a node is not up while its zone holds a majority of one of its partitions and
three zones are open. It asks its own replicas, so that covers the directory too, and costs no scan of the tenants.

**The check.** The simulator reads every record that any replica writes to its log (`sim/src/redundancy.rs`), which is cheaper than looking at every node
after every step, and sees every list of members that was ever durable. One seed in three has zones; the others are as they were.

| without the fix | |
| --- | --- |
| the autopilot packs 9 nodes in 3 zones, simulated | fails at a swap across zones |
| three drains at once, real processes | two replicas in one zone, in 3 runs of 3 |
| chaos, `lose-zone-mid-move`, one cell and two | a tenant stops for good, at the first strike and at the second |

With it, chaos passed 16 such strikes on one cell and 14 on two. In 11 and 13 of them a move was still running once the zone had gone.

**A wrong guess.** With the bug planted, only one in ten `cells` seeds with zones failed, where nearly all should have. Giving a scenario zones had made it a
fleet of one cell. Without the planted bug, those runs would have gone on passing and shown nothing.

**Left out.** The only node of a zone cannot be drained, so giving up a zone on purpose takes `fleet forget`. With five replicas it keeps the loss of
one zone survivable, not of two. A node that restarts under another `--zone` changes no members, so nothing refuses it, and repair then parts the replicas.
