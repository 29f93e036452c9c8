# What a new kind of transaction locks

**Problem.** After [serial locks got scopes](serial-locks-by-key.md), two cases still took one on everything: a kind that had not been seen, and nearly every transaction of a new database. So each kind of the main job ran its first
twenty one at a time, and one query at a prompt stopped all who took any serial lock. A move of the leader forgot what had not been stored, which may be the last 16 s.

**What is really unknown.** Two transactions that each read one table and then write the other cannot both commit once both have read. If neither kind has ever ended, nothing tells them from two that have nothing in common.
So the *first* of one kind must wait for the first of another, or one may be aborted. [Locking only its first tables](reads-without-locks.md) failed for that reason. But that says nothing about anybody else.

| who | used to lock | now locks |
| --- | --- | --- |
| the first of a kind | everything | the firsts of other kinds, and each table as it comes to it |
| the second | everything in a new database | its tables, so that it waits for a first that is using them, and the two are compared before a crowd follows |
| the third to the twentieth | everything in a new database | its tables, only if it could deadlock with a kind that has been seen, given the same keys |
| a kind that only reads, in a new database | everything | update locks on the rows that it reads |
| a kind that was once too long to record | everything, if it took a serial lock at all | the tables that were recorded |

Warm-up used to count waits for its own lock. It now counts transactions that ended beside another. A leader that hands over passes its model on with its locks.

**What failed.** A waiter asks again when its scope changes, and went to the end of the queue. That sorted the queue by kind. The first kind had its twenty runs before the second had two, showed no near miss, and was let go:
`a_lock_on_tables_is_taken_where_no_key_helps_and_ends_with_its_cause` lost a transaction. A waiter now keeps its place, and only lets the firsts of other kinds go ahead.

**Measured.** TPC-C with 32 warehouses, batched, at 300 transactions a second from the first moment of a new database, for 5 s. Old and new in turn, at a round trip of 1 ms, on a busy machine. The old build was
profile-guided and the new one quick, so compare the waits and not the speeds. Neither retried a transaction.

| | waits of the kind `serial_unknown` | their sum | p99 of the first run |
| --- | --- | --- | --- |
| old | 114, 95, 123 | 23.8, 11.5, 30.8 s | 410 ms |
| new | 26, 30, 24 | 0.6, 0.7, 0.4 s | 91 ms |

**A queue at the fence.** `scripts/crowds` lost 104 transactions when a database with one popular row was split. The queue was longer than the fence's patience, so those in it were made to give way, and could then not write.
Most had shown their clients nothing. A first step that queues for a soft lock while a fence is up now ends, and its gateway begins it again under the new layout.

**Left.** With 1,000 clients, a popular row or two rows in any order give a third of their best rate ([the figures](benchmark-runs.md#what-does-a-crowd-that-reads-and-then-writes-get)), and after a move a popular row
gives a third for over 4 s. Neither was profiled. The lock table's queue is a list that each release searches, and a whole queue is carried, so that each turn then takes several round trips.
