# Finding a node that is slow and not dead

**Problem.** A machine that loses two fifths of its processor, or whose packets or flushes are late, answers every heartbeat and keeps its
tenants over the limit for as long as that lasts. On shared hosts it happens to one machine or another every few minutes.

**What to measure.** A node's own commits would show most of it for free, but they end when its leaders leave, so they cannot show a recovery. And a process that
is stopped cannot time the requests that wait in its sockets. So each node probes the next four, five times a second each, while any tenant of the cell is active.
The directory's leader does not do the probing, since it may be the slow one.

- *The mean,* with each wait capped at 60 ms. A node that is stopped for 40 ms in 100 has an unchanged median.
- *Only probes that a node receives.* Its own leave just after it is resumed, and come back quickly.
- *The lower median of its probers,* so that a slow prober accuses nobody, even among three nodes.

The median write of its log, its stolen time, the time that other tasks take, and its [service time](serving-the-limit.md) are the other symptoms. Each is held against the median of its peers, by a factor and by a margin, so a fleet that is slow
everywhere has no slow node, and neither has one whose disks take 0.2 and 2 ms. Three bad rounds of four, at 2 s each, make a verdict. The rules against a storm are SLOW-1 to SLOW-5 in `packer/src/health.rs`.

**Overloaded is not slow.** The first version (7350e96) only waited six rounds longer for a node with more than its share of the load. On separate machines it then took every leader off
the two busiest nodes, whose round trips were 8.2 ms against 3.5 because they were 85% busy, and overloaded their mates. Such a node is now left to the balancer.

**What leaves.** Only leaders, since no commit waits for the slower follower. At first only those in lasting use left, and tenants that send once in ten seconds were the last ones over the limit.
Now all that were used in the last 90 s do. Waking the rest would be hundreds of handovers for each spell, and a name does not lead to a slow node once its group has left memory.
A large leader stays if it would overload each of its followers; its small neighbours are then saved, and the balancer may find it another node.

**The directory stays.** Moving it would end the autopilot's term, and lose the verdict with it. It is slower where it is, and no commit waits for it.

**Measured** in [the figures](benchmark-runs.md#packing). The first runs seemed to show that 19 to 97 tenants of other nodes suffered too. Part of that was the
benchmark, which asked for leaders one by one and so counted some that had already been handed over as another node's. The worst of them also had twice the load.
The warm-up was raised from 15 to 30 s in the same change (509c56b), which helps: a tenant that has yet to send anything is not handed over. With 15 s, 5, 1 and 0 of the node's own were late.

**Left out.** A node that is slow only towards clients is not noticed. One that stays slow keeps its followers, and nothing is packed tighter meanwhile: an operator drains it.
Verdicts do not outlive the directory's leader, and are made again in six seconds.

## A starved node, in three seconds
Two rounds of 2 s, of which the first may hold too little of the spell, made a verdict after up to 6 s.

| option | |
| --- | --- |
| rounds of a second | doubles what the census costs an idle cell, and verdicts count rounds |
| a second look 0.4 s after a bad round | 3.1 s at worst, before any handover. And each prober has only two probes by then, of which half miss a node that is stopped half of the time |
| the node judges itself, by its timers | it cannot tell its own trouble from its whole host's |
| a prober that meets a late answer probes five times as often, and after five in half a second asks the autopilot to look | **built.** The verdict is the same as before, so an alarm can only cost a round |

Three rounds in 15 s at most are brought forward, since an overloaded node raises alarms too. In the simulator, a node that is stopped for 40 ms in 80 has no leader after 3 s, at three phases of the round.
Its clients are not served well by then: pools follow from 2.5 s later, and those that refuse never do.
