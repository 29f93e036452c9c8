# Finding the fewest nodes

**Problem.** Given five nodes, the packer wanted four or five for a load that three carried with one dead. Processor time is concave in load. One-core nodes used
0.37, 0.55 and 0.68 of a core each at 1,500, 3,000 and 4,200 tps on three, and 0.20 and 0.47 at the first and last of those on eight (single runs on a busy machine).
That is load to the power of 0.4 to 0.6. Profiles shared all of it out, so a load that was spread thinly looked larger, and stayed spread. Three more rules each cost nodes:
machines at most 65% busy, one step in half an hour, and a small tenant's slowest transaction taken for its p99.

## The price of load
| option | |
| --- | --- |
| give each node a ceiling in today's costs | a profile holds a day of costs from other placements. Not built |
| fit a curve for each node | a node sees little of its curve, and the mix changes. Not built |
| extrapolate by the power law | an exponent that is a little low errs toward overload. Not built |
| price load at what it would take on a full node, by the tangent | **built.** Prices then add up just where it matters, at the ceiling, and the search is unchanged. A tangent lies above a concave curve, so it errs toward more nodes |

What statements were timed at is never discounted, so a fleet of heavy queries counts as linear. No cost of a transaction is a constant of this: the marginal share
starts at 0.6, and each step measures it.

With a square root, a ceiling of 80% filled to 85% is about 0.65 of what a node carries at 90%. So the ceiling is now 95%, with a failed node's leaders counted, and latency decides below that.
A single partition is still split at the old 80%.

## Steps that are checked
`packer/src/descent.rs` predicts utilization by the tangent and waiting by `1 / (1 - utilization)`, takes the step, and watches. On a model (`tests/plans/descent.rs`), 18 fleets with exponents
of 0.35 to 0.65 come from twelve nodes to within one of the fewest in ten minutes, never over the limit. With linear costs, or a cliff in latency at 60%, they end as near, and are over for 90 s at most.

On real processes, quick builds with one core a node. Compilers shared those cores, so **these builds were changed to count only their own process as the machine's use.** Single runs:

- **From eight nodes at 2,000 tps,** 700 tenants, all pools retirable: five after 115 s, which alone kept the limit. The run ended at 150 s. The half minute in which the moves began had 14 of 40
  tenants over the limit. Up to 128 moves began at one instant, so they are now spread over the round, and halve whenever a node delays a tenant.
- **A sixfold peak,** from 1,100 to 6,600 tps on three nodes of eight, no pool retirable: late transactions in each 10 s were 49, 57, 24, 4 and 0.3%. The first round spent its 96 moves mostly on small tenants,
  and left out a node at 82%. Large leaders now go first and alone, a new load presses a node from 75%, and the next round comes after 7 s.
- **The load of the problem,** on five nodes: the plan's lower bound was 4, against 5 for a release build of before. On that busy machine two nodes did not carry it, so the fewest is not known.

The first two were not run again after the changes that they led to.

## Wrong guesses
- That a quicker second round was harmless. On machines that other work had filled, it moved leaders every 8 s between nodes that were all at 100%. A node over 85% now takes nothing for balance.
- That a node's measured use would account for what it forwards. That lags by a minute, and on the model leaders went back to their connections in mid-peak, and left again. Forwarding is now part of a node's demand.
  That it is half of leading is a guess.
- That the measure could show a descent. Half of its pools are never retired or renewed, so every node that ever led a tenant keeps a session.

## Plain sums
On a simulated disk (`tests/plans/sums.rs`), in nodes:

| bound by | plain sums, over the limit | the fewest that keep it, with no failure | the packer, which keeps it with any one down |
| --- | --- | --- | --- |
| log writes | 3 | 14 | 22 |
| working sets | 6 | 8 | 15 |

The ceilings for the disk and the cache are still fixed shares, and wide of the fewest.

## Even leaders
The busiest node sets the highest rate. On a quiet machine, three nodes were 84, 84 and 69% busy at 20,390 tps, and the autopilot left that gap alone.

- A new tenant's leader went by its id. Dealing the measure's forty large tenants out in turn leaves the busiest of three, four and five nodes 16, 22 and 20% above the mean.
  By their declared rates, which are only four plans, it is 10, 16 and 7%. That is now done for tenants of 500 tps or more. Half of the pools cannot follow a later move.
- A node that is over 72% busy now gives leaders away across a gap of 5 points, where it took 15. A quick build then had 79, 78 and 81%.
- On five nodes that were all about 75% busy, the autopilot made ten new replicas in one round. A copy now needs a gap of 10 points. With 15, two swamped fleets in the tests stayed uneven.
