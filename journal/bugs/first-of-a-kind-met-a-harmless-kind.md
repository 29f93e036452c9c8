# The first transaction of a kind can abort one of a kind that seemed harmless

**Found by.** The simulator, as [a probable gap](../early-rounds.md) in the avoidance of aborts.

**How it showed.** `transactions_that_write_what_the_other_reads_are_kept_apart` got a 40001 under one seed in 45.

**Cause.** A trace shows one kind ending twice before the first of the other has begun. It reads one table and writes another, so two of it cannot deadlock, and it takes no serial lock from then on.
The first of the other kind then reads the second table, and writes the first, while some of the known kind are open. Each has read what the other writes, so one must fail.

**Fix.** While the first of a kind is at the serial lock, kinds that are still warming up go on taking that lock. That test's seed 2 fails without this.

**Still open** ([test](../../tests/known-issues/isolation/first_of_a_kind_aborts_a_kind_that_seemed_harmless.py)). Nothing says what a new kind will write until it does.
Asking for more runs before a kind is trusted only moves the gap: the test shows it after thirty. To close it, every known kind would have to wait for each new one, which is a lock on the whole database for anybody at a prompt.
