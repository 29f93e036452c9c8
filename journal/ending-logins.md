# Ending a login for everything that it has opened

**Problem.** A login was checked for statements alone. `LISTEN` and the change stream came later, and an idle session was never looked at ([the bug](bugs/only-steps-had-their-login-checked.md)).

**Requests.** From format 15 a gateway wraps whatever it asks for a session in `Action::For`, with the password's id, the role, the address and whether it replicates.
The backend checks that in one place, whose `match` names every action, so a new one forces a decision. A poll for notifications and a read of the stream are checked again before they are answered,
since the login may have ended while they waited. The owner's check reads one flag unless something was revoked. A role's looks at the cached catalog, and takes a transaction only to load that, or to confirm a refusal.

A transaction goes on at a leader that has handed over, and that hears of no more revocations. An independent test read and committed there after the call had been answered. So each of its steps now first asks the successor, for one more round trip.

**Idle sessions.** None of these was measured.

| | why not, or why |
| --- | --- |
| Each asks its leader every second | An idle tenant would never sleep (R8), and 5,000 waiters would send 5,000 requests a second. |
| Leaders drop the transactions and locks of a login that has ended | It ends no connection, and a session that holds nothing is unknown there. |
| **Whoever ends a login tells all gateways,** which ask the tenant's home about their sessions | Chosen. It costs nothing until then, and the survey for `pg_terminate_backend` reaches every cell already. |

A gateway also looks through its sessions when its mirror hears of a password, a list of addresses or a suspension. That covers a node that was cut off, and a fleet before format 15.
One that misses both gets nothing for the session, and ends it at its next message.

**Addresses** are recorded at the partitions, beside retired passwords, with their place in the root's order. A partition that is behind is brought up to date by the first session that it wrongly refuses, as for a suspension.
Sessions from an address that is left out used to stay. They end now, as those of any other right that is taken.
