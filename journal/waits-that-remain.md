# Waits that were ended, and those that must remain

**Problem.** Six known issues came from locks that wait, and [reads without locks](reads-without-locks.md) had lost their race. Two rules close three of them. The other three are limits.

## A search is a query
`DELETE FROM t WHERE x = 2` locks all that it passes over for writing, so it waited for ever behind an idle transaction that had changed any row. But that write lock only keeps two searches from
deadlocking: each row that is picked gets a lock of its own. So where a query would overtake, a search now gives up the write lock and overtakes too (`sql/src/execute/scan/read_around.rs`).

- *Judging the row by both its versions* was the first idea. The new version is beside the point. The search comes *before* the writer, so only the committed one counts, and the writer may change the row again anyway.
- *Overtaking without a look* turns a wait that PostgreSQL has too into an abort: the search would come before the writer and then want its row. So it first looks, without locks, and waits for a row that it would pick.
- *Looking before every search* would cost a second scan, and a round trip in a split tenant. It looks only when the lock table has turned it away.
- *Catching the refusal that there already was* could lose a write. A split tenant sends queued writes ahead of the scan, and their refusal looks the same. So the search has an error of its own, which never hides another.

A key without a row is the same case in small. An update that finds none needs only that none appears, and settles for that lock where it used to be refused.

## A queue that moves has no limit
Those in a crowd at one row gave up after 30 s, or 8 s if their kind was new, all read the row together, and got 40001. That only turned a wait into a lost checkout. The three limits of 30 s are gone. The one of 8 s holds only until
somebody ahead has written the rows, which shows that the guess was right. The limits behind holders that are stalled stay.

Vendure with 32 shoppers still lost 2 checkouts of 160, and then 1 of 200. The first guess was a starved client that paused for too long. A log line showed otherwise: a holder loses its locks after 15 s, and
the time that it had queued for its second lock counted. So it was robbed just as its turn came. Waiting no longer counts.

## What cannot be had
Each argument needs only that answers cannot be taken back, and that the database cannot see what a client will send next.

**A read, a pause and a write.** R is shown x = 0 and goes silent. W sets x to x + 1, commits, and is shown 1. R was shown 0, so it comes before W. If R now sets x to 5, W should have been shown 6. So either W waits for
as long as R is silent, or R is aborted. Up to its write, R looks exactly like a forgotten session that never writes. So a database that never aborts R lets every idle reader block writers for ever. We wait as long as the kind's history warrants.
A timestamp orders R before W, and does, as long as R only reads. Two increments of which nobody has seen the result could be reordered, but an ORM writes the value that it computed.

**A crowd at one row.** If n transactions each are shown a row and then write it, and all commit, each was shown its predecessor's value. So the last read is answered after n - 1 of them have sent their writes. With 32 that think for 0.4 s, that is 12.4 s on any hardware.

**Behind an idle writer.** W has written x and is silent. T has written y, and reads x. There are two applications that have sent exactly this. In one, W waits for T to end, as with a second connection. In the other, W commits
after any time you like, and T goes on to write x. The first hangs unless T is shown the old x at some moment. In the second, T and W have then both read the old x and both write it, so one is aborted. The same holds if T writes where W has
searched: W may search there again, so either T waits or one of them can fail. *No limit but `lock_timeout`* would remove `idle.rs`, `searches.rs` and four constants. But it brings back [a hang that Vendure had](bugs/idle-writer-hangs-a-full-pool.md),
which PostgreSQL has not, and nobody sets `lock_timeout` beforehand. An error after 20 s is the lesser harm, so they stay.

## Left
The look judges a row by the conditions on its own table, and not by a join's. A statement that names a row by its key waits for it, whatever else it asks. A transaction with over a thousand locks does not list its writes, so all that it has searched is waited for.
