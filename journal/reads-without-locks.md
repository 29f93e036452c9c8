# Reads without locks lost a race

**Problem.** Seven mechanisms and 43 timing constants soften one choice: that reads and searches take locks which wait. They leave six known issues, and every read pays for the lock table.

**The rival** is in c757ccb6, behind `ROOKERY_UNLOCKED_READS`, and was then removed. In a whole tenant a plain query takes no lock, unless its rows are predicted to be written. A transaction that is not
expected to write keeps its first view, and checks its reads if it writes after all. Any other checks its earlier reads whenever it goes on to a later view, which R3 demands, and locks them only to commit.
The searches of `UPDATE` and `DELETE` kept their locks, as did split tenants. So it was the mildest form, with the fewest new aborts.

**The race** was the simulator's 42 `shoppers` stories, whose clients never retry. Today's design passes all. The rival fails 12. In nine a client gets 40001, eight of them at `COMMIT`, and those include
`no_checkout_fails_in_a_new_database` and `what_was_learned_outlasts_a_failover_and_a_split`. The other three are crowds whose counts come out wrong, and were not traced.

**Why, by reasoning.** Prediction finds the rows that a transaction will write *itself*. It cannot help one that only reads a row which *another* writes meanwhile. Today the other waits for a few milliseconds. Without the lock it commits, and the
reader could then only be ordered before it, which would need stored versions and a way to hold the other's answer back for strictness. That is a lock again. And a read is not cheaper in a transaction that writes: it is read again for each later view, and still locked in the end.

**Decision.** Locks stay, since losing no checkout was the condition. Speed was therefore not measured, and the real shops were not run. The six known issues were [dealt with later](waits-that-remain.md).

**Unknown kinds still lock the whole tenant.** The same commit has `ROOKERY_UNKNOWN_LOCKS_TABLES`, with which one locks only the tables of its first query. That fails 3 of the 42. In
`transactions_that_write_what_the_other_reads_are_kept_apart` a client gets 40001. Nothing says beforehand which tables a new kind will go on to, so the choice is between that lock and aborts while it is learned. We kept the lock, [until it was divided](new-kinds.md).
