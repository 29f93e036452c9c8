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
