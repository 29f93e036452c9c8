# Cutting: what is tried, and how the winner is chosen

**Problem.** The design's table shows two ways to fool oneself: a map of rows looks perfect and places no new
row, and a short trace looks perfect for the same reason. And METIS answers only one question, where each
family goes. Which columns name a family has to be found first.

**Decision.** No rule decides anything that a test can. Every column is tried as a root; the best few plans are
dealt out by hash, by load, by ranges, by mending the present layout and by METIS; and a judge that routes by
the coordinator's own rules prices each on trace that was held back. All five are kept, since each wins somewhere.
Shares that would cross, and the busiest partition over the mean, from `rookery db explain` at 8 partitions:

| workload | hash of families | by load | ranges | METIS |
| --- | --- | --- | --- | --- |
| ORM | 2.2%, 1.19 | **2.1%, 1.04** | 2.1%, 1.95 | 2.2%, 1.19 |
| hidden circles | 85.9%, 1.06 | 86.1%, 1.03 | 85.7%, 1.03 | **3.1%, 1.09** |

Ranges win where neighbours deal with each other, and mending after a small drift (both in the cutter's tests).
Predictions hold: 2.1% against 2.2% measured, 3.1% against 3.0%, and on `pgbench` 93.6% against 93.9%.

**Wrong guesses,** all found by running schemas that the cutter was not written for:
- *The trace shows enough rows.* With 30,000 cards and 12,000 transactions, most cards whose notes were listed
  had never been read, so the right plan seemed to cross. And a grouping two foreign keys away was invisible when
  no transaction read the table between. The cutter now answers with the parents that it wants, up to three times.
- *Columns are kin if half their rows agree.* A transaction that adds one child and lists another parent's has
  fewer than half. Agreeing at least once in 85% of transactions now counts too.
- *The clearest change in the trace is the drift.* After a total drift and then one of 10%, the first hid the
  second, and two re-cuts got only from 16% to a predicted 13% and 11%. It now takes the latest change.
- *The strongest bond names the right parent.* Comments went beside their authors in some runs and beside their
  tasks in others, 2.9% against 1.8%. I first blamed repeated surveys of ceilings, and mending that changed nothing;
  `db explain` showed the cause at a glance. Each other parent is now tried and judged.
- *The planner does not matter.* It guessed 100 children to a parent, so two hops made a scan of a third table
  look cheap, and 8% of a shop's transactions locked every partition for it. It now guesses 10.

**Moving few rows.** Parts are renamed to match the present ones, moving every row counts as 4% more work for
good, and a new layout must win by 1% and by more than chance. A re-cut amends the lookup table, so a family that
was not traced this time stays where it is. In the cutter's test, 200 of 4,000 accounts change circles and fewer
than 250 move.

**METIS runs in a child process,** as does all of the cutter. If that dies it is run again without METIS.

**Tracing** has a budget of recorded reads and writes a second for each node, not a fixed rate. So a quiet tenant
is traced in full and can be cut after a few hundred transactions, and a busy node pays a bounded price.

# When the autopilot asks

It splits a tenant when one partition takes 90% of a node's ceiling for some resource. A full node hides the true
demand, so it aims at 35% for each new partition, which makes four of one. A split that would take two thirds of the nodes takes
them all: going from 9 partitions to 12 once moved most rows again, for a minute in which half of the transactions crossed.
It merges when the worst time of the
past day would fit in half as many at 50%.

A threshold on the share that crosses cannot say when to cut again: 10% is perfect for TPC-C and bad for circles.
So the autopilot only decides when to *ask*, after 15 s and then half as long again each time, and starts over when
the share rises by 2.5 points. Whether to move is the cutter's verdict.

An operator's `db split` fixes the number of partitions for an hour. A layout by hash or from a file is left
alone for that hour too, and a learnt one is still cut again after a drift. An operator's split also replaces one
of the autopilot's that is under way, so that nobody's command is refused for something they did not ask for.

**The declared rate** is a floor, so load beyond it is real, but only lent. At first it counted once it had lasted 90 s, and
the autopilot then spread a flood over its neighbours' nodes. Never counting it would leave a lone tenant on one node of twelve
for having declared too little. So beyond 1.5 times its rate, load counts only while no other tenant of the cell is at work.
Both stories are in the simulator (`sim/src/stack/sql/sizing.rs`).

**A split tenant's nodes fill before any of its partitions does,** since each leader shares its node with followers and a gateway. On
twelve separate machines the autopilot stopped at five partitions, with their nodes at 97%. It now also splits when partitions average
55% of a node. **Not solved:** in a closed loop the quicker node is sent more, which looks like a poor layout, and that is probably why a
saturated tenant on unequal machines was cut again twice in two minutes. And a node that gets under half of its core from the machine never seems full.
