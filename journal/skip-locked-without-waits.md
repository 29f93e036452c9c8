# SKIP LOCKED without waits

**Problem.** A search for free rows was validated by reading its range again, and inserts waited for it, so that it would seldom fail. Across partitions that wait lasts several round trips, and every producer paid it.
The range was also read again around each later statement, so a batch took time by the square of its size: 17 s for a cursor over 40,000 rows.

**Decision.**

- A transaction *watches* the locks that others free (`transaction/src/locks/freed.rs`). If nobody has written the table, there is nothing to read again. The cursor takes 0.8 s.
- If others have, but it has touched nothing of theirs, it comes before them in the serial order, and their rows count as locked. That is allowed only for a batch with a `LIMIT` that has taken a row.
  An empty search says that no such row exists, and keeps the old rule.
- A statement whose searches keep failing becomes *wary*, and inserts wait for it as before.
- One round asks all partitions for their free rows, with who holds the others.
- The claimed rows stay at the anchor until they are written, since nobody else can change them. Marking 30 as done took 80 round trips, and takes 7.

**Cost.** A read-only transaction may see a producer's row, and not yet the commit of a worker that passed over that row. PostgreSQL allows the same.
That, and the reservation below that was no lock, [have been mended since](skip-locked-with-proof.md).

**Wrong guess.** That the watch should begin as early as possible. Begun before the search had waited for earlier commits, it saw those as rivals, and most workers fell back to waiting. It begins with the first offer.

## An outbox
It was still slower split than whole. On eight nodes its producers waited 50 to 600 ms a commit, and with 384 clients a sender made up to 1,000 requests. The causes hid each other, and were found in this order, by counting each kind of request.

| cause | now |
| --- | --- |
| A sender that found nothing held up the producers of all partitions. That emptied the queue, so more found nothing | a transaction that has written nothing may come first too. Producers wait only for a kind of worker that acts on an empty queue |
| A sender locked a row that a rival had just finished. That put it after the rival, and one such alarm made producers wait for the next 1,024 searches | rows that commits have freed since the watch began are skipped without a lock. What still slips through is caught before the first answer, where a second run is unnoticed |
| A partition listed only its first 1,024 locks, and a statement remembered 8,192 rows. Beyond either, each held row took four requests | holders are looked up for each row that is offered, and 65,000 are remembered |
| With producers set free there was a backlog, and all senders went for its first 50 rows | an arbiter, below |
| After each statement all members were asked about their watches, and index entries were searched for though their rows' keys said where they were | a member reports with its answer. Marking a batch as done takes one round, and took two |

**The arbiter.** Requests for each transaction, where workers take five jobs at a time from a backlog in eight partitions. One worker alone makes 24. Single runs.

| | 8 workers | 32 | 64 |
| --- | --- | --- | --- |
| racing, as in the first design | 54 | 166 | |
| racing, with less to ask after a lost round | 41 to 48 | 72 | 104 |
| reservations that count only once their claim has been seen (1a6f25ed) | 37 to 40 | 73 | 114 |
| **reservations that count as claims** | 28 | | 32 |

The first kind gained nothing: a worker waited at each partition for the others' claims, and under load its time ran out first. The second needs no wait and no clock. A reservation counts only for the statements that were
under way when it was made, and its owner goes straight on to lock the row. So to them it is a lock that was taken a round trip early. A later statement ignores it, so it need never be given back.

Not built: a turn for each search, which would allow one search in three round trips, and locking all that is offered, which would have others skip rows that nobody takes.

**The model** (`coordinator/src/route/claims/model.rs`) came after the arbiter: three workers and two jobs, in every interleaving, with failures. Without each of CLAIM-2 to CLAIM-5 it fails.
With them no job is left while a worker gets too few. But it showed that a reservation is not quite "a lock that was taken a round trip early". A second worker skips the reserved row and is answered, and a third, which
began later, locks it before its owner does. Then nobody had locked the row while the second ran. The row still goes to one taker. To rule that out takes the first kind of reservation, which gained nothing, so it is documented instead.

## Three more causes
| cause | how it showed | now |
| --- | --- | --- |
| Each leader was wary for its own first 16 searches, and for 1,024 after an alarm. But a wary search holds up the producers of every partition | after a split in eight, the first 128 senders were all wary | a search counts once for each partition |
| A validation cleared each newer row by two round trips, oldest first. Rivals finished those meanwhile, so it never came to a free one | 4 of 223 senders made 347 such pairs of requests. After a run on eight nodes had ended, a few went on for seconds | it tries the newest first, and so fails at once, as a whole tenant's does |
| The cutter anchored every transaction that begins at all partitions at the first | it predicted 1.8 and 2.4 times the mean load for that one, and said of `outbox` and `documents` that no cut pays. So the autopilot would not have split either | anchors take turns. `documents` keeps its jobs beside their parents, where 1.8% cross and not 10%, at the same rate |

**Left.** Each search still fetches every row that others hold, so its time grows with the number of workers, as in PostgreSQL but at a far higher price for a row. And a sender commits at every partition.
The partitioner still prices a queue beside its parents by the old waits.
