# Where a login gets its database's settings

**Problem.** `ALTER DATABASE ... SET` got 0A000, so [an import dropped such settings](bugs/import-dropped-settings-and-privileges.md), and dates changed by a day.
They must be transactional, and go with backups and rewinds, so they belong in the catalog. But the owner's login read nothing of that: its password is in the
directory's mirror, and it succeeds without a leader. A gateway needs the settings itself, for its greeting, for `SHOW` and for the timeouts.

| option | |
| --- | --- |
| a flag in the directory, and only flagged databases ask | A mirror lags, so a login just after the commit could miss it. The statement would need the directory, also inside a function, and each kind of restore would have to set the flag. Not built |
| the first step is refused with the settings, and sent again | It costs no message. But the greeting would always be wrong, and `SHOW` as a first statement would have to ask anyway. Not built |
| read the node's own replica | It may be behind, or absent. Not built |
| ask the leader after the password, as a role's login does before it | Two more round trips for each login, and none without a leader. Not built |
| **ask the leader while the password is exchanged** | **Built** |

SCRAM takes two round trips with the client, and its key derivation besides. The question takes one to the leader, or none where the name has led there, and one for the
leader's confirmation (R1: a deposed leader would say that there are none). It replaces the message that [woke the tenant](waking.md) after each login.
With a round trip of 40 ms on every link, a login to a tenant that was awake took 258 to 260 ms before and 258 to 259 after (medians of 15 at each of three nodes; one run, on a busy machine).

If no answer has come half a second after the password, the login succeeds without one, and its first message waits as any statement would (LOGIN-1). Drivers learn of the
settings with the next `ReadyForQuery`, as after a reload in PostgreSQL. Only `client_encoding` is then left out, since that message is already encoded.

**Cost.** One confirmation of the leader for each login, batched with the node's others. A tenant that has left memory now holds its greeting until its election has ended, where before
its first statement waited for that. A stranger who knows the owner's name can have the catalog loaded, as one who guesses any other name already could. A new session of a split database needs its home's leader once.

## Precedence
`ALTER ROLE ... IN DATABASE` had been stored in the role's one list, so the later statement won. Format 12 has a list for each of PostgreSQL's four scopes. What was stored before is shown as
the role's own, and a change of that name in either scope replaces it, as it did.

A first design let a client's `DateStyle=ISO`, which JDBC always sends, keep the order of the stored style. PostgreSQL takes it from `postgresql.conf`, and ignores the database's.
So `ALTER ROLE ALL` plays that part, and an import puts the source server's settings there.
