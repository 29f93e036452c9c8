# Stopping and starting by degrees

**Problem.** A rolling restart, or a zone's return, kept a third of the tenants over the limit for 20 s.

All figures are single runs of quick builds, on six one-core nodes with 3,000 tenants (`larkspur --part failures`). Compilers shared those cores, and the harness called most runs void. No change was measured by itself.

## Stopping
A stopping node gave each leadership to the follower with the highest id, four in a millisecond, held a tenant up for a second if it had a transaction open, and ended all sessions at once.
- **Taking the next voter, over two seconds, with transactions carried** still left spikes at each stop at 5,000 tps. In a set of three, the second stop leaves one node with twice its share.
- **Taking the follower that leads fewest,** and none that is slow, is built. At 3,500 tps the seconds in which the first, fourth and fifth nodes handed over had at most two late transactions each.

No transaction that had begun failed in any of four rolling restarts.

## Starting
What was left came as each node returned: 55 to 860 late transactions in a second or two, and 1.5% over the whole restart, so **the limit was still missed.** A zone's return had 246 in its first second, and six in the next nine.
Its loss had 133 and seven. We had guessed that the peers were busy sending their logs. A profile showed them as before, and the returning node with 96 threads, of which its worker got a sixth of the core.
Lookups of names waited for it, and leaders preferred it for confirming, since they had yet to measure its round trip.

So replicas now catch up in turns (`host/warmup.rs`), a node that has yet to is asked last and not named, and a lookup ends once a majority with the leader has answered.
In the one run since, the machine was too busy to keep the limit with nothing failing. **Their gain is not known.** No cache is filled ahead.

## The autopilot
- It took the directory's leader for slow while tenants were being created, since only tenants' work counted as load. A node's own use now excuses its delays (SLOW-5).
- It took 500 leaders off a node that shared its core, and so overloaded the rest. Tenants must now feel that (SLOW-6), and handovers are 7 ms apart.
- It sent leaders back to a restarted node, whose pools had gone elsewhere.
- After a sixfold peak its first handovers came 11 s after the packer's first moves. It now hands over a round sooner and plans afterwards. Both runs were swamped by other work, so 30 s is not shown.

### A node whose pools never retire
| option | |
| --- | --- |
| end their sessions | an application gets an error, or its opting out is ignored, only so that its host saves a node |
| move its replicas, and let it forward | its tenants pay a round trip for each statement for good, and it is still in use |

Neither is built. `fleet drain` and a stop do both when an operator chooses, and `--retire always` when a customer does.

## An idle node
In a cell of 100 on this virtual machine, each waking costs about 0.1 ms, so what counts is their number. Routine timers now end together (`Env::next_tick`), which left 1.43% of a core.
Not copying the list of peers 25 times a second, and repeating reports of ample room less often, left **1.03%.** The goal was 0.5.
Each second there are still ten ticks that touch every link, up to ten more as the timer wheel cascades, ten heartbeats, and the pings of the call that waits for the directory's news. Each also wakes the scheduler's watch twice.
Halving that takes a tick that stops while nothing is awaited.
