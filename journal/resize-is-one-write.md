# A resize is one write

**Problem.** A customer's shrinking was counted, committed, announced to every leader, counted again, and undone if a commit had slipped in. The undoing was written twice, at the
caller and at the directory, and every commit looked twice for a new size. After five fixes, three stories still failed, and two more faults were known by reading.
All of it served one aim: that a quota, which adds up sizes, bounds what a customer holds.

**Decision.** Count once, commit, and answer. A database that holds more than its size cannot grow, as after an operator's resize, and the quota counts it by what it holds.

| option | why not, or why |
| --- | --- |
| Never refuse a shrinking | A slip of the hand would stop all inserts, and free no quota. The one count stays |
| Count all of a customer's databases at each call | Exact, but it wakes up to a hundred idle tenants for each creation |
| Go by the ledger alone | It lags, so a customer who deletes, shrinks and creates at once would be refused |
| **The ledger says which to count** | Chosen. It wakes only those that seem too large. One that has just outgrown its size is missed for a round of the census |

**A wrong guess.** Taking the look at the size out of the commit seemed free. But a lone statement can sleep for an hour, and then commit by the size that it began with, so a customer
could start one in each of a hundred databases, shrinking each in turn, before any held a row. Now a step that has written for over a second leaves the commit to the next step, as one
with a large reply does, and that step brings the present size. Having the gateway refuse its consent was the other option, but aborts statements that would have fitted.

**What is left.** A `COMMIT` is judged by the size that it set out with, however long it then waits, as for a deferred constraint's lock. A customer who arranges that in several databases at once holds
more than its quota, sees it in `rookery quota`, is billed for it, and can add nothing.

**A later finding.** Putting the commit off made [a busy row's queue last for good](queues-that-never-drain.md). It is now spared where another step has brought the same size within the second.

**Format 4.** Its directory's rows of unsettled shrinkings are not read, so those stand. A resize deletes its tenant's row, lest an older leader go back to it. `KeepSize` and `Resized` are answered, and do nothing.

**Cost.** One more question to each directory in a customer's creation or resize, and one more round trip for a write of over a second. Neither was measured.
