# Usage is the greater of two counts that can only fall short

**Problem.** A bill must survive restarts, moves, splits and a drop, must never count twice, and may cost neither a commit nor
an idle tenant anything. There were two counts of transactions, and neither would do.

- *Readings* are what a leader's meter gained since it was last asked. They are lost when either end crashes.
- *Tallies* are replicated with each commit. But a transaction that only reads logs nothing, and is counted with the next
  one that does. If the leader leaves memory first it is forgotten, so a tenant that only reads, now and then, would pay nothing.

**Not chosen.** These were judged on paper, and not built.
- Asking each active tenant for its settled tally, as `db show` does, is exact. It also wakes every partition of every tenant
  that did anything in the last period, and writes to the log of each that read.
- A log entry before a leader sleeps makes a lone read cost a flush on three nodes.
- Adding up readings, and topping the same sum up to the tally, counts twice whatever was in flight during a reading.

**Chosen.** The ledger keeps both counts apart and believes the greater. Each is a lower bound, so their maximum is one. While
a tenant is being merged the tallies are ignored, since the home has taken over some that their owners still show. The test
kills all three nodes with ten transactions unbooked, and finds exactly 31 of 31 afterwards. Log and CPU have only the first
count, and lose up to half a minute when the directory's leader changes.

Hours of size and rate are added up only when they change or are asked for, so an idle tenant's ledger is never written. The
month's report of 9,000 tenants takes 29 to 55 ms (opt-level 1, a shared machine).

**A wrong first version** billed all of a partition's log. Splitting the demo's shop twice wrote 297,000 rows for its 14,000
sales, most of them the mover's. Now only the log of the tenant's own transactions counts.
