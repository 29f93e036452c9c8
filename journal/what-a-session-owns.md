# Advisory locks and temporary tables, when the leader keeps no session

**Problem.** A session lives at its gateway and outlives any leader. These two features are a session's own,
but live in the database. Migration tools take advisory locks before anything else, and SQLAlchemy's tests of
reflection all share a fixture that makes a temporary table.

## Locks
One for a transaction is an ordinary lock on a key that has no row. One for a session had three designs,
weighed on paper:

| | after a failover | a dead gateway's locks | cost |
| --- | --- | --- | --- |
| a table of locks in the leader's memory | lost | freed with its link | a second lock manager, blind to row locks |
| rows, replicated | kept | freed by a timeout, so each transaction of a holder must check its rows | a commit for each lock, and polling |
| **an idle transaction for each key** | lost | freed with its link | none new |

The second is kinder to a session that holds a lock for days, and is the one to build if that comes to matter.
The third was chosen because it conflicts with transactions' locks, on any layout, with no new protocol.

Losing a lock silently would let two holders commit. So a holder's steps all go to one partition, and each
confirms its locks *after* its work and before its commit: by then it has all its row locks, so it comes before
whoever gets the advisory lock next. If one is lost the connection ends, as PostgreSQL's would in a crash.

Two things were wrong at first, and were found by reading:
- I used the transaction's `confirm`, which asks only once in its life. A split had then taken the lock away and
  nobody was told. `a_split_that_takes_a_lock_away_ends_its_session` covers it.
- A gateway repeats a failed first step, which would have counted a lock twice. A step's changes now stand only
  if its reply reports them.

## Tables
Keeping them in the leader's memory would be faster, but would lose them in a failover that the session
survives, and would need a second implementation of everything that a table does. They are ordinary tables in
a schema of the session's own. The price is that creating one is a change of the schema, which is replicated
and empties the tenant's cache of plans: fine for a nightly job, and slow for one in every request.

## Later: the autopilot took locks away
A planned handover lost a lock just as a crash does, so a migration could be cut off because a node was being emptied.
Carrying the lock needs the second design above: the heir would have to hold it for a gateway that it has no link to,
and so by a timeout. Instead the holder *pleads*. The packer counts the partition as fixed, and an order that was already
under way stops short of its handover or fence, since a copy can take minutes and the lock may be newer than the plan.
The same holds when a full cell sends a tenant to another.
Operators' orders and repairs do not wait. Nor does the autopilot after an hour, or any tenant could pin itself to a node.

## Why a planned move still ends the holder's session
Once the lock is gone, a right answer needs the session to end. Its client believes that it alone holds the lock, PostgreSQL has no message that says otherwise, and
a retryable error would have it retry under that belief. Nor can the gateway quietly take the lock again at the heir: another session may have held it in between.

That the lock goes is not necessary, and is a known issue. Waiting for it is no cure, since a lock may be held for days, and an operator's drain must end. To carry it, the handover's
own log entry would have to reserve each key for its session, at whichever partition owns the key afterwards. Every later leader would have to honour that until the gateway had
claimed it or a lease had run out, and gateways would have to notice a move while their sessions are idle. That is a new stored record and a new protocol, whose mistakes let two
holders commit, where today's costs a connection. It was not built then. A handover [now carries it](carrying-transactions.md), and [so does a change of layout](carrying-transactions.md#what-was-left-and-how-it-was-closed).
