# One planner, and machines that stop

**Problem.** At a load that three nodes carry, eight of eight stayed in use, 22% busy. One pool that never reconnects vetoed its node, and every node had one.
Two planners, one for leaders by utilization and one for replicas by profiles, undid each other's work, and a third part searched for the fewest nodes by trial.
Nothing told a host which machines to stop or start. This replaces [the packer](packer.md), [its descent](finding-the-fewest-nodes.md) and [its balancing](serving-the-limit.md).

| question | options | chosen, and why |
| --- | --- | --- |
| what a tenant costs | busy time; counts at fixed prices; counts at a fitted price | the last. Busy time is concave in load, so eight idle nodes look like five full ones. Fixed prices are wrong on every other machine |
| how many nodes | bin packing with each heir's reserve; a trial and a step back; sums, less the largest node | sums. Partitions are small beside a node, and one that is not gets split. A node whose partitions fit nowhere else simply stays |
| which moves | a rule for each reason; one score with fees | one score, cubic from two fifths of a ceiling. A fee in proportion to the load moved is the only hysteresis |
| a pool that stays | a veto; ending it at every move; a cost | a cost. It forwards until its node is to stop, and is ended then, once a day at most |
| when to start machines | at the ceiling; by a trend | by the second least of four slopes, 45 s ahead. A step has no trend, so a surge starts no more than it needs |
| what is dropped | | gathering leaders that share transactions, and the bound on each heir's inheritance |

The planner and what feeds it went from 3,063 lines and 101 constants to 2,182 and 73. With the census, the power and the eviction, the packer and the autopilot together are only 5% shorter.

## On a model
`packer/tests/plans/days.rs` has 520 tenants, half with pools that stay, on machines whose costs the planner is not told, and that boot in 30 s. Five seeds each:

| | |
| --- | --- |
| eight nodes at a load for 1.2 to 2.2 | four within four minutes, and no tenant late. At 2.4 it keeps five, if utilization is concave: the tangent overprices by 8% |
| a day with a ramp from 1.5 nodes to 5 | 1.12 to 1.18 times an oracle's node-seconds, and no tenant late |
| a fourfold surge onto running spares | late for 4 s |
| a tunnel that takes half of each machine | found out after 86 s, with 1.7% of windows late in half an hour |
| 9,000 tenants of 26 TB on 44 to 48 nodes | at most one node above the bound, and 0.1 s for a plan |

## On real processes
`fleet larkspur --part autopilot` on eight nodes of one core, with 2,000 tenants. Quick builds on a shared machine, one run each:

| tps | nodes | windows over the limit, of eight | what it taught |
| --- | --- | --- | --- |
| 3,000 | 5 from 160 s | 2 | one step was taken back for no reason that the log showed. Forwarding at nodes that are leaving no longer counts as demand, and a suspect taker no longer ends an emptying |
| 2,000 | 4 wanted from 80 s, but 5 ran | 2 | pools that were ended in the first step went to a node of the second, and kept it on. They are now ended after the last step. A node's pools also all logged in at once, and now take turns |
| 2,000, three times | | void | the host stole up to 30% of the time. Overloaded nodes then had 17 to 32 wanted, so that is now twice the running ones at most |

None of those changes has been measured on a quiet machine, and neither has the day.

## What stands in the way
- ([Since mended](the-day.md#heirs).) The reserve for a failure is the fleet's, and not each heir's. With few sets of nodes, one heir was at 1.42 of its ceiling after a failure, until the next round's handovers.
- After a descent, pools that stay are on few nodes, and forwarding relieves those by only three tenths. They cannot be ended again that day.
- A surge beyond what the spare carries waits for a boot, whatever plans it.
