# Handing over without a pause, and without losing a reader

**Problem.** Locks live in a leader's memory, so a leader that moves first *drains*: it takes no new
transactions until the open ones have ended. That is a pause for the whole partition. It waited up to a
second, and then aborted what was left. `rookery-bench moves` showed a pause of 175 ms on a 200 MB tenant,
whose table it sums all the time. The drain would wait for such a sum, and abort one that took over a second.
That was a real fault, and the wrong guess about this pause, which stayed at 160 ms once it was mended.

**Options.** Only the last was built.

1. Wait until there is no reader. A tenant with reports running could never move.
2. Carry the lock table to the heir. It would save short writers too, but a reader's snapshot cannot be
   carried: the heir's store never held that view.
3. Let the reader stay where it is. A snapshot that has been confirmed once is a consistent, durable
   state for ever, and reading it needs no leader.

**Decision.** The third. The old leader lives on, deposed, for as long as anybody reads through it, even
after its replica is erased, since the store keeps what a snapshot can see. A drain asks transactions
that have only read to give way after 40 ms, which makes them such readers, and confirms them all with
one round just before it hands over. The same rule saves them in an unplanned change of leader, if their
node survives it.

**Slow writers** get what they get from a fence. A move waits 180 ms for them, then lets new transactions
in again and tries half a second later. The ninth drain in a row aborts them. A node that is told to stop
cannot come back later, so it still waits a second, once.

**What it costs.** One entry in a set for each snapshot reader. A reader that never ends pins its view
for good, as it would in PostgreSQL.

**The heir was the cause.** The pause grew with the data: 150 ms at 300 MB and
520 ms at 2 GB. A learner is promoted when it *has* the log, and all that was committed during its copy is
then still to be applied, which a new leader must do before it serves. The leader now asks its heirs how
far they have applied, and drains only when one is within 30 ms. The slowest transaction of a move then took
36 ms at 500 MB and 59 ms at 2 GB.

## Stalls across a network
[baseline.md](baseline.md) saw small tenants stall for 0.1 to 1.1 s while nodes were emptied, and did not know why. We looked on real processes
(`rookery-bench handovers`: six nodes, `--rtt 1ms`, flushes of 2 ms, 100 tenants at 600 tps, half of them moved at once) and in the simulator, whose clock has no noise.
The figures are each tenant's slowest transaction.

| suspect | what was seen |
| --- | --- |
| many handovers or replica moves at once | innocent: 48 and 57 ms at worst, beside 34 at rest. Nothing over 100 ms in 80 seeds |
| thousands of idle replicas copied and erased, with the store's flushes | innocent: 70 ms at worst while a node of a fleet with 4,000 idle tenants was drained, on a real disk |
| a tenant that wakes in the middle of its move, with stale routes and rival elections | innocent: nothing over 100 ms in 60 seeds |
| nodes short of processor | guilty. With the six nodes on three cores, 15 of 50 moved tenants were over 100 ms, and so were 12 of the 50 that were left alone |
| one slow transaction | guilty. With a client that holds its transactions open for up to 400 ms, 36 others waited over 100 ms in three seeds, up to 196 |
| a hiccup of the disk | guilty. With disk jobs of up to 30, 100 and 250 ms the worst waits were 0.15, 0.48 and 1.16 s, in ten seeds or twelve |

The last is the range that was seen, and it needs no timeout. A commit waits for the quickest majority. A handover waits for flushes in a row, the heir's
among them: the drain's commits, the vote, the new term's entry, and then the waiting transaction's own. So a hiccup that a commit would dodge is met several times. Those
machines' hosts took up to 40% of their time. That this was the cause there is an inference, since we did not repeat the run. It is not cured: an heir that has not applied
the log within 30 ms is passed over, but a hiccup that begins after that check is waited out.

**The slow transaction is.** A drain now gives up after 50 ms, and the next one begins at a *lull*, when no transaction holds locks, for which it waits up to half a
second without holding anything up. Small tenants have lulls all the time. The same client then kept nobody waiting for 100 ms in 40 seeds. A tenant that always
has a slow transaction open gets the drains of 180 ms from the fifth on, since the only other way is to abort it, and the thirteenth does.
