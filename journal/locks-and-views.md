# Locks, and the view that comes with them

**Problem.** Strict two-phase locking gives strict serializability with no clock (R1), but three
things have to agree at every instant: the lock table, what the store holds, and what is durable.
Reading the store outside the lock table's mutex, as one must for a tenant to use many cores, opens
races with commits being applied and with readers being made to give way.

**Options.**

1. Read the live store after locking, and check afterwards that the lock was not taken away.
2. Stored versions, read at a timestamp. Every row pays for them, and for collecting them.
3. After each applied batch the leader swaps in a new *view*, a store snapshot with the state that it
   reflects, and frees the batch's locks under the same mutex. Taking a lock returns the view.

**Decision.** The third. A read is right in the view that it was given, whatever happens next. Giving
way is then keeping the current view, a read-only transaction is taking one, and a commit that is
applied in many batches is invisible until its last. An idle leader holds no view, so it pins nothing.
It costs one RocksDB snapshot for each batch, shared by all tenants in it.

**Who waits for whom.** Each waiter points at one blocker, not at all of them. A hot row with *n*
waiters is then a chain, a release looks at one waiter, and a deadlock is found by following pointers
when the cycle closes. A deadlock through a holder that nobody points at is found later, when the
holder that was pointed at leaves; until then the waiter could not have gone on anyway.

**Bulk loads.** Escalating to a lock on the whole index would make two parallel loaders deadlock,
which they do not in PostgreSQL. Instead, every 65,536 keys a transaction's locks become the one range
that spans them, and only if that is free. Loaders of different key ranges never meet. Loaders of
interleaved keys keep their own locks up to eight times that, and may then get 40001.

**Scans with a limit** read first, lock as far as they read, and read again if a commit came between.
Locking the whole range first would make whoever takes the head of a queue wait for those who add to
its tail, which is TPC-C's delivery against its new orders.

**Since then.** Locks are freed just after the swap and not with it (`the-leaders-mutex.md`), a span
grows with its load, and a hot row is passed on before its flush (`lending-hot-rows.md`).

**A span that grows.** Taking and merging locks was 44% of COPY's work, so a span now stretches to the next
key if the gap is free. The first version searched all of the transaction's locks for its span, which made
`pgbench -i -s 100` slower than before, since it had locked 1,100 small rows first. At scale 20, one run
each on a busy machine, COPY took 10.5 s with that mistake and 6.8 s without.
