# The queue for the serial lock had no bound

**How it showed.** Vendure with 32 shoppers stood still for up to 142 s, and checkouts then failed with 40001. And while 20 clients queued for a row that an idle
transaction held, a query of a table that nobody had touched waited for over a minute.

**Cause.** A holder of a soft lock lost it after a bounded time, but only to the first in the queue, who then had its whole patience again: up to 3 s if it idled, and
15 s if it waited for a row. So a wait grew with the number of connections. A rare query joined the end of that queue only because nothing was known of it. The queues for update locks were alike.

**Fix.** Each waiter counts the time that it spends behind holders that are idle or waiting themselves, until one frees the lock of its own accord. It goes on without
the lock after 1 s of that if it only waits for want of knowledge, and after 6 s if a conflict is expected. There is a limit in all, too ([the table](../../docs/contention.md)). One that has
given up takes an update lock on all that it reads, so those who give up together still keep off each other's rows. No answer depends on any of this: the lock table is not touched (SOFT-1).

**Test.** `a_query_of_another_table_does_not_wait_for_those_who_queue_for_a_row`, `a_rare_query_does_not_wait_for_transactions_that_are_waiting_for_it`,
`a_read_waits_for_a_bounded_time_however_many_idle_transactions_are_ahead`. `make shops` now fails if a statement takes over 10 s.

**Cost.** Those who give up together can abort each other. Before, they went on one at a time, and a writer that idled for ten seconds cost fewer of them a 40001.
The request for the serial lock and its reply have changed, and nothing stored has. Speed was not measured.

**Measured,** once each, with Vendure, 32 shoppers and a pool of 40, on a machine whose load was two to three times its cores. Before, a whole tenant lost 22 checkouts of 100, and its longest statement took 114 s.
Now it lost 3 of 200, and that took 13 s; a split one lost none, and 17 s. Redmine with 8 writers lost none of 100 visits, whole or split, and its longest statement took 4.4 s.
Waiting 30 s for a conflict that is only suspected, and not taking a holder for stalled while it waits for one that is busy, was tried. The first wave then lost none, but a later one lost more, so it was not kept.

**Attacked.** An independent review ran the three stories on other seeds, and found two ways past the bound on a split tenant, where a transaction begins again at the anchor of its first row.
A holder that left for that reason looked like a queue that moves, and so set every waiter's count back (8 seeds of 20). Now only a holder that has been heard from does. And a waiter that left queued a second time
(14 seeds of 64). Now one that has queued for a second keeps its anchor, which costs it remote reads (`a_read_queues_only_once_wherever_its_transaction_began`).
By reading, a holder that has only read copies still counts as one that has finished, so only the limit in all bounds a wait behind such holders.
