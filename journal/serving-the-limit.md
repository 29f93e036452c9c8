# An autopilot that serves the limit

**Problem.** On twelve separate machines, with nearly every tenant over the limit, the autopilot announced the emptying of ten different nodes and
made 5,113 moves in five minutes. It knew only its own process's time, which was a quarter of the cores. The rest of the machines went on a tunnel and
the kernel's packets, and it never looked at a latency. By reading, the ten nodes had a cause of their own: a node one of whose partitions was moving could
not be planned empty, so each round chose others. Now a choice of nodes is finished or given up before another is made.

## Whose fault is a slow transaction?
A leader times a transaction from its first statement to the end of its commit, which includes the client's round trips in between. Two more are added
for BEGIN and the two ends, at what peers' probes take to that node, so with the wait before it reads. A login, and a queue in the client's pool, stay unseen.

That figure alone cannot drive anything, since a tenant that waits for its own locks would be chased round the fleet. Subtracting lock waits and idle time
from each transaction was the rival. It needs a clock in every lock, and still blames the node for a long report. So a node has a *service time* instead: the p99 of
its small commits, plus four probes. No tenant can raise that without raising it for all. A node is *strained* when a tenth of its tenants are over the limit
and its service time is half of the limit. For packing, a tenant's p99 counts up to twice its node's service time.

## First design: price the load, and lower the ceilings (7350e96, removed in c86d522)
Each node's ceiling was divided by a *price*, the machine's use over its profiles' sum. Strain lowered all ceilings, so that ordinary relief would spread
tenants out. A balancer made up to eight handovers every ten seconds. It passed its stories, and failed both runs on separate machines at 60,000 tps:

| fleet | what happened | of 520, over the limit |
| --- | --- | --- |
| packed on three nodes while it was idle | no large tenant left them in 150 s: "no other node has room", with eight nodes leading 900 tps each | 222, and a third of the load refused |
| fresh, with 1,700 to 9,500 tps a node | the two busiest were called slow and emptied onto their mates; one or two leaders a round after that | 285, and 70 on PostgreSQL |

**The wrong guess was that use is proportional to load.** Those machines were 3% busy when idle, 42% at 900 tps, 55% at 2,000, about 65% at 5,000 and 85% at 9,500.
The first transactions each wake a thread and send a packet, and later ones share them. So the mean cost was 2.5 times the marginal one at 5,000 tps,
and nine times at 900. Nodes with most of their capacity left looked full, and a gap of twelve points looked as if 500 tps would close it.
Lower ceilings then took away the room that relief needed. On an idle fleet the same price, applied to past hours, asked for 102 nodes of 12.

## Second design: balance by the marginal cost, and bound the count of nodes
Ceilings are again the process's own, and the whole machine enters in two other places.

- **Balancing** (`packer/src/leaders.rs`) needs no ceiling. It fits one line through all machines, keeps each machine's distance from it, and makes every move that
  lowers the sum of squared utilizations enough, largest first and all in one round. A node that is strained or over 70% may also send a tenant to nodes that lack a replica, or are empty.
  The slope is refitted only while loads differ: once they are balanced, slow machines have less load at the same use, and a fit would give zero.
- **Packing** may not aim below `nodes_min` (`slack.rs`), where the slowest tenant's p99, grown by `1 / (1 - utilization)`, would reach 40 ms, or machines would be 65% busy. This uses the mean
  cost on purpose. It errs towards more nodes.

On a model of those machines (`packer/tests/plans/leaders.rs`; a model, not a run) the fresh fleet's busiest node goes from over 85% to 70% in one round of 12 moves, and
the packed one's to 72% in one of 31.

**On separate machines it balanced within seconds, and never settled** (c86d522). At a steady 18,000 to 60,000 tps it moved one to four leaders every 16 s, mostly off
nodes that were 40 to 62% busy with a service time under 20 ms. A machine's use wavers by ten points between readings, and a large tenant's arrival, with its hundred
logins, makes the next hot node. So only a load that is half a minute old or less is now balanced on principle. After that, utilization is a mean over a minute, and a node must
be 62% busy, or strained in six rounds of eight. Packing likewise takes one step in half an hour, though the next measurement would often allow another.

**A load that pauses comes back.** Hours are means, so 90 s of silence used to pack a fleet onto three nodes. Keeping peaks in the profiles would add up thousands of
peaks that never coincide. The fleet instead remembers, for 45 minutes, how many nodes each busy half minute needed. That binds only while the load is
clearly lower, so a steady load is not held to one bad minute. A fleet with no traffic at all keeps a core for each 10,000 tps that were declared in the last ten minutes.

## Few copysets
A new tenant used to get the three emptiest nodes, unless a known set was within a tenth of them. Disjoint threes would give the fewest peers, but a slow node's
leaders could then go to only two others, and no handover could carry load from one three to another. So each node founds two sets, and has four peers. Nine thousand tenants on twelve local
nodes lay on 9 sets, the directory's included, with 2,249 to 2,252 replicas a node. Balancing prefers a set that exists, even at the price of three copies of a small tenant.
Whole machines' load is kept out of that choice: when it was in, a busy neighbour sent the first 600 tenants, and so every busy one, to the same three nodes.
