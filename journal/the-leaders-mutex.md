# Why eight threads cost twice as much as one

**Problem.** pgbench's simple-update cost the leader 140 µs of CPU a commit with one thread, and 280 to
370 µs with eight, for only half as many commits again. A quarter of the profile was the kernel waking threads.

All figures are of three nodes on 8 cores with a 2 ms flush, on a machine that was busy with other work.
Versions were run in turn, twice each unless one figure is given.

**Two wrong guesses,** both of which blamed the scheduler.

| attempt | select-only, tps | simple-update, tps | its CPU, µs |
| --- | --- | --- | --- |
| tokio | 87,200; 89,400 | 13,400; 14,600 | 441; 413 |
| one queue, and a thread woken only for a task that has waited (e7b9839) | 69,900; 72,000 | 12,100; 12,600 | 473; 451 |
| tokio, a task for each request | 81,900 | 12,600 | 494 |
| one task for up to 8 requests that arrive together | 62,500 | 12,200 | 512 |
| the same for 32 | 54,800 | 10,600 | 558 |

Our own scheduler did save a quarter of the CPU with 8 clients (940 µs against 1,280), but lost at the
peak, and one long poll stalled its sockets. It was removed in 0b38c50. The other was never committed.

**The cause.** Call graphs showed that nearly all the waking came from one mutex, the leader's. Threads were
55% busy. It was taken some ten times a statement, and held for long in two places:

- Every transaction read-locks its tables' definitions, and a key's holders were a list, which was walked
  to take the lock, to test it and to free it. With 256 clients that is 8 KiB, last written by another core.
- A batch of commits freed all its locks in one critical section, long enough to put everyone to sleep.

**The cure.** What seldom changes is read from atomics (`atomics.rs`). Readers of a crowded key lie in a
tree that other readers do not walk (`locks/holders.rs`). Commits free their locks one at a time, just after the
view is swapped, which is safe since holding a lock longer always is. And a thread spins before it sleeps.

| | simple-update, tps | CPU, µs | of that at the leader |
| --- | --- | --- | --- |
| before | 13,200; 13,600 | 461; 452 | 308; 315 |
| after | 16,900; 16,800 | 366; 375 | 228; 239 |

The four changes were not measured apart. With 8 clients nothing was gained, and throughput was 8 to 11% lower.

**Measured and not adopted.** Link-time optimisation of the whole program saved 8 to 16% of the CPU. It made the
build take over seven minutes on that machine, and every test program would pay for it again.

**What is left.** One thread still does a commit for 140 µs. The rest seems to be a transaction's state moving
between cores from one statement to the next, which threads that own their connections might avoid.

**Since then.** A commit locks its ticket's lane itself, a write after a read for update asks the lock table nothing, and ending
a transaction takes the mutex once: about 15 times for simple-update, where it was 20. Those were counted, and not timed apart.
Thin link-time optimisation is now on. In three runs each, in turn, simple-update's median CPU was 296 µs without it,
351 with one unit of code generation, 271 with it, and 284 with the whole-program kind, which takes minutes longer to link. Thin has its price too: on 32 cores the tests take 4.6 minutes to build, against 2.7. For threads, see `few-threads.md`.
