# Serial locks by key, and a queue that was its own evidence

**Problem.** A busy database could fall from 7,900 transactions a second to 180, with idle nodes, after a sudden start, a split or a move.
What is built is in [docs/contention.md](../docs/contention.md), and [what came before](avoiding-aborts.md) says why there is a serial lock at all.

## The cause
A kind of transaction took the database's one serial lock while more than one *run* in 200 had a near miss with any that overlapped it. A life included the wait for the lock.
At full speed the sampled runs, one in 20 ms, hardly overlap. In a queue each overlaps all 32 that are remembered. So the same rows gave no evidence or plenty, by whether there was a queue.
It was confirmed from outside: two kinds that collide in one pair of 2,000 stayed at about 200 a second with 8 or 192 clients, while the same statements on independent keys made up to 10,000.

Three more were found on the way.
- The baskets' near miss was false. The update lock of a range already keeps out one who adds to it, and the search did not know that.
- A transaction was compared with those that *ended* nearest to it, which are the ones that it waited for. So in a crowd rows looked more popular than they were, until the lock made them look rare again.
- With 1,000 clients that each take two of 300 rows, locking thrashed by itself, at 4 to 60 a second.

## What was built
- Near misses count against **pairs compared**, and the pairs are chosen by when they began. The threshold, one in 6,400, is the old one for a full queue.
- The lock has a **scope**: the tables that the kind uses, and a key made of arguments that both sides of its near misses had. Each near miss tests the key, which is given up while it fails.
- **Waiters leave**, or ask for less, when a verdict changes. Otherwise 1,000 of them each take their turn after the reason has gone.
- Rows that are seldom shared get **slots**, a third as many as there are pairs for each shared row.

## What failed
- *Keys alone* brought aborts back: 546 of 21,948 with 192 clients, where the old build had 0 to 4 of about 900. The queue now ended after 40 runs, before any near miss, and then too few samples overlapped to show one.
  The old fault had been doing the sampling. Now a kind is recorded in full until 25,600 pairs have been compared, and one that *would* collide within a key locks it meanwhile. That gave 3 and 0, of 10,000 each.
- *Without slots,* two of 300 rows swung between 84 and 551 a second with 192 clients. With them, and the pairs chosen by their beginnings, it held at about 1,000.
- *Freeing an update lock* searched every range for every waiter. With 1,000 clients the baskets made 400 a second, and 3,100 without that.
- *One who queued for just under a second,* began again at another anchor and queued for eight more, waited over nine. That is the likely reason why a story took 9.04 s once timing shifted. The anchor is now kept after half a second, and it passes.
- Not built: slots for near misses that no key foretells. They would give a smooth rate, but only one at a time gives no abort, and that is what the lock is for.

## Measured
pgbench without retries, at a round trip of 1 ms, quick builds. Three nodes and the clients shared four cores of a machine whose load was two to three times its cores, so trust counts and large ratios only.

A new database and a sudden start of 192 clients, old and new in turn, for 4 s each. Transactions committed, and in brackets those that failed:

| | old | new |
| --- | --- | --- |
| each writes what the other reads, on one key of 1,000 | 676 (0); 1,030 (6); 11,383 (331) | 7,787 (0); 10,979 (0); 9,897 (0) |
| two of 300 rows, read and then written | 1,991 (2); 2,058 (8); 1,887 (0) | 3,276 (1); 4,456 (0); **432** (0) |

In its third run the old build missed the near misses, and so was fast and aborted. The new one's 432 was not explained; tests were starting on the same machine, and a further run of 6 s gave 5,141.

Transactions a second, once each, and not all on the last build:

| clients | 8 | 192 | 1,000 |
| --- | --- | --- | --- |
| one key of 1,000: old | 200 | 170 | 50 to 160, after a burst with 438 aborts |
| new | 430 | 2,900 | 2,900 |
| two of 300 rows: old | 210 | 70 to 860 | 4 to 60 |
| new | 310 | 1,000 | 830 |
| baskets: new | 420 | 2,400 | 3,100 |

The first of those made 3,200 to 4,300 before a split under load, 2,500 to 3,400 after it, and 2,700 to 3,100 after a move, with one abort in 49,442.

## Left
- Where more than one pair in 6,400 collides and no key foretells it, or popular rows are read one by one, those statements still run one at a time, at any number of clients. Near either threshold a kind can go back and forth: two of 300 rows, split in three, fell from 450 a second to 150.
- A new database's first queue still covers everything. With kinds that only read, 192 clients were behind it for 3 s, and for over 8 s when split, since each partition counts for itself. A turn in a large crowd now counts for up to four, which gave 1 to 2 s. Longer transactions take longer.
- In a split database a key is locked at the home, which costs a round trip.
- The shops were not run.
