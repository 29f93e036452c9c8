# Connections that stay behind

**Problem.** A name takes a new connection to the leader, but pools keep theirs for hours. Nine databases with psycopg_pool were packed from
six nodes onto three, and from then on 44% of their transactions entered at the leader. All six nodes still had clients, so none had been freed.

There are two remedies: end the connection so that the pool opens another, or leave the leader where the connections are. Both are built.

## Ending a connection
The protocol has no message that asks a client to reconnect. We guessed that pools would absorb FATAL 57P01 between transactions, since that is
what PostgreSQL sends when it stops. **None does.** `scripts/pools` runs real pools of eight connections, with their defaults and no retries, moves each leader three
times, and counts what the application sees. In e87be0a a setting could force each way. These are errors under a busy load / a quiet one, in one run each at `--rtt 1ms` on
a crowded machine. A dash means that the way did not bring the pool to the leader.

| pool | behind any transaction | behind a COMMIT | after 5 s idle | at the pool's check | chosen | at the leader, % |
| --- | --- | --- | --- | --- | --- | --- |
| pgx | 20 / 5 | 24 / 7 | - / - | - / 0 | 0 / 0 | 100 / 100 |
| deadpool (tokio-postgres) | 6 / 4 | 8 / 4 | - / - | - / - | 0 / 0 | 100 / 100 |
| HikariCP | 27 / 23 | 27 / 18 | - / - | - / - | 0 / 0 | 16 / 93 |
| node-postgres | 6 / 1 | 12 / 2 | - / - | - / - | 0 / 0 | 0 / 70 |
| asyncpg | 11 / 13 | 13 / 10 | - / 0 | - / - | 0 / 0 | 0 / 0 |
| psycopg_pool | 20 / 19 | 24 / 24 | - / 11 | - / - | 0 / 0 | 0 / 0 |
| with `check` | 11 / 23 | 7 / 10 | - / - | 0 / 0 | 0 / 0 | 100 / 100 |
| SQLAlchemy | 3 / 3 | 3 / 3 | - / - | - / - | 0 / 0 | 0 / 0 |
| with `pool_pre_ping` | 1 / 2 | 2 / 1 | - / - | 0 / 0 | 0 / 0 | 100 / 100 |
| Django | 20 / 10 | 24 / 23 | - / 21 | - / - | 0 / 0 | 0 / 0 |
| with `CONN_HEALTH_CHECKS` | 19 / 20 | 14 / 10 | - / 0 | 0 / 0 | 0 / 0 | 100 / 100 |

The forced ways had 24 s between moves, which is less than Java keeps an address, so HikariCP came back to the old node there. The last two columns had 45 s: 196
connections were retired among 120,000 requests, with no error.

- **Closing** costs about one error for each connection. Most drivers do not read an idle socket. Those that do still fail if the application goes on
  with the connection after its commit, as a third of our requests do. SQLAlchemy has few errors because the first makes it drop its whole pool.
- **Waiting for an idle spell** never reaches the connections that matter, which are the busy ones.
- **Failing the pool's own check** is harmless by construction, since the pool asked in order to find out. An empty query is taken for one. `SELECT 1` is only
  after it has alternated with other work three times, since applications send that too, and only [where a checkout could begin](bugs/probe-taken-for-a-check.md).
- **pgx checks only after an idle second,** but its pool discards a connection that comes back in a transaction. So ReadyForQuery tells it that one is open. That is
  untrue, and harmless there: pgx sends BEGIN regardless, and the client picks the moment, so there is no race. psycopg would leave out its next BEGIN, which could cost
  a right answer, so that was not tried on it. pgx is told by the names of its statements.
- **tokio-postgres** sees a closing at once, and deadpool skips the connection. That leaves the application that goes on after COMMIT. Time cannot tell it from a busy pool's
  next user, but variety can: after a block that ends its checkout, different statements follow. With that rule the errors went from 9 and 2 to none. It is
  a guess all the same. Workers that each keep one connection for good look like a pool, so a lone connection is left alone, and there is a way to opt out.

**Decision.** Each way is used only where it showed no error. A database may ask for `always`, which brought every pool but HikariCP (83%) to the leader
for 163 errors in 138,000 requests, or for `off`. There are two exceptions, in which PostgreSQL's own cure would be a failover that ends every connection: a node that is cut off,
and a slow one, once a transaction has taken half the limit.

A session counts as having come by the name if the name has led to this node lately. That also stops a futile loop: a client with a fixed address is not taken for one
for longer than 40 s. Each of its new connections holds the rest of its pool back for 2.5 s.

A new connection took 8.7 ms, or 13 with TLS, and each statement that it prepares by name 3 more, at `--rtt 1ms` with libpq. That is paid once for each connection and
move, and is well within the limit, so nothing was done about it.

## Leaving the leader where it is
Each gateway counts the transactions of sessions that would not follow: no way suits them, and they are older than their pool has been seen to let a connection get. The second
condition is for HikariCP, which renews its connections every half hour, and for clients that connect for each request. If those are most of a tenant's, it is *pinned* there
(`autopilot/pins.rs`). The same nine databases, each with eight requests a second, from 200 to 230 s after the autopilot was switched on, in one run each:

| | nodes with replicas | nodes in use | entered at the leader | errors since the start |
| --- | --- | --- | --- | --- |
| psycopg_pool, neither remedy | 3 | 6 | 44% | 0 |
| psycopg_pool, pinned | 5 | 5 | 100% | 0 |
| psycopg_pool, `always` | 4 | 4 | 100% | 48 |
| deadpool, retired | 3 | 3 | 100% | 0 |

The third went to three nodes and then took one back for its processor. In an earlier run of the last three, on cores that were overloaded, leaders kept moving, nothing was
packed, and 89 to 98% entered at the leader. So pinning buys the hop back and frees few nodes. **A fleet whose tenants all use such pools is hardly packed,** until they switch their checks on or say `always`.

## Together
`rookery-bench fleet run --tenants 600 --shops 2000 --load-percent 20 --seconds 900`, by name, on six nodes at `--rtt 1ms`, on a machine so busy that the autopilot never settled.
It made 4,668 moves, and 1,941 connections were retired. 98.0% of 367,000 transactions entered at their leader, and none was refused or lost. That is a quarter of an hour at 400 tps, on one machine.

## Since
The false status for pgx was not harmless, and has been [removed](bugs/false-status.md). No way now closes a connection [between a write and its pool's reset](bugs/retirement-failed-a-committed-write.md).
