# Addresses that are kept, and nodes that stop or stand still

**Problem.** An election takes 0.16 s. But Java keeps an address for 30 s and CoreDNS for five, whatever the answer says. So one kill put 40% of all traffic out for 20 s, and an orderly stop
refused logins for 2.5 s. A process under SIGSTOP held its clients for as long as it stood. And in a rolling restart all of a node's sessions ended in one second.

## Getting past a cache
| option | |
| --- | --- |
| several addresses in one answer | `getaddrinfo` and CoreDNS reorder them, and Java takes only the first |
| several hosts in the one URL | node-postgres and Python's `urlparse` cannot read it, so the plain URL keeps one host |
| a second host that names a follower | its session then stays at a node that may not be the heir |
| **further hosts that name the leader again** | built (`control/src/names/hosts.rs`). A driver looks a host up only when those before it have failed, so that answer is fresh |

One more host was not enough: it is cached by the first failure, and a rolling restart brings the second within 30 s. So there are three, and a fourth that names another node, for pgx and psycopg, which look all of them up at once.

A stale address that is *alive* fails nothing, and leaves a whole pool one hop away for hours. The host's name comes with the TLS handshake, so a node knows when further hosts follow, and refuses that login with 57P03.
libpq, JDBC, pgx and tokio-postgres then try the next. asyncpg does not, so its URL lacks those two hosts.

Real drivers behind CoreDNS, six nodes, a new connection every 50 ms. The longest gap between answers, and the errors, in the 12 s after the signal, in one run:

| | killed | stopped by SIGSTOP | told to stop |
| --- | --- | --- | --- |
| JDBC 42.7, one host | all 12 s, 234 | all 12 s, 193 | 0.10 s, 0 |
| JDBC, its URL | 0.25 s, 0 | 2.2 s, 0 | 0.10 s, 0 |
| psycopg 3, the plain URL | 1.2 s, 21 | 1.2 s, 9 | 0.08 s, 0 |
| psycopg 3, its URL | 0.25 s, 0 | 1.0 s, 1 | 0.08 s, 0 |

The plain URL's gap is whatever CoreDNS had left of its five seconds. pgx and asyncpg were not run.

**A split database.** Behind a cache all 30 connections of a pool came to one node. A node with more than its share now passes on two in three of those by the first host, and half of those by the second.
At first that gave 12 and 18, since two hosts were cached with one address, and with JDBC 3 and 27, since it shuns a host for ten seconds after one refusal. So each host has its own third of the leaders, and JDBC is told to shun none.
That costs it a second for each new connection while a machine is silent and its address is cached. Then it was 6, 12 and 12, and with JDBC 5, 11 and 14. **With the plain URL such a pool still opens at one node:** one name has one cached address.

**A wrong guess.** We gave tokio-postgres `tcp_user_timeout=4`, as its older releases read seconds. The present one reads milliseconds, and a rolling restart failed 221 transactions. 4000 is harmless to the older ones.

## Stopping
Closing an idle connection crosses a request with a chance of its rate times the round trip, which is 3% in a busy pool. An error that comes *with* an answer crosses nothing, and a pool that looks at a connection before it lends it never fails.
But it is the worst moment for an application that goes on with the connection. So a session's habit decides: if most of its transactions are followed by a pause it ends with an answer, and otherwise while it is idle. Pools begin at random times, and take three seconds each.

The listening socket is not kept across a restart. A client with further hosts is better served by a refusal than by a queue, and one without has had 5.5 s.
Connections do not outlive the process either. That would take a second process in the path of every statement, or moving TLS and session state between two builds, and would not survive the reboot that most restarts are for.
So **a pool that never looks at its connections still gives one error for each** when its node stops.

Heirs were chosen by their sessions. Most sessions are idle, so they are now chosen by what their leaders compute in a quarter of a second.

## Standing still
| option | |
| --- | --- |
| a deadline in the client | libpq has none, and none of 5 s suits a long statement |
| a process that takes the sockets with `pidfd_getfd` when it needs them | free until then, but systemd's and Docker's filters refuse the call |
| **a process that is given each socket as it is accepted** | built (`node/src/sockets/guard.rs`). It costs a message for each connection, and four a second |

It refuses new connections, since libpq tries its next host after a refusal but not after a reset. It disconnects the others and does not only shut them down, which would leave a statement in the queue, to be run minutes later.
A frozen machine freezes the guard too. There the deadlines of the drivers' URLs apply.

## Under load
These figures are of 634e9f89, on a quiet machine. 12399409, from before these changes, ran in turn with it, for the kill alone. Other changes lie between the two, and none was measured by itself.

| a kill, with addresses kept for 30 s | 16,800 tps | 14,000 | 11,200 |
| --- | --- | --- | --- |
| before: bad seconds of seven, and failed transactions | 7, 10,023 | 7, 9,863 | 6, 5,665 |
| after | 1, 42 | 1, 22 | 1, 32 |

An earlier three runs at 27,000 tps showed nothing, since the fleet was over the limit before anything failed. We had taken its highest rate from an optimised build.

**What stands in the way is uneven load.** Ending sessions fails one transaction in 3.8 million. But a node that returns gets leaders only from the next to stop, and only those of which it has a replica.
After the rolling restarts the nodes had 0 to 392 sessions, where they began with about 225 each. At 14,000 tps nine tenths of the late transactions came in the last node's turn.
The same unevenness meets the kill and the zone's loss that follow, in which one node then has up to 553. Leaders are not yet returned with their sessions, and for a pool that cannot be retired that would cost a second ending.


## Again, on the shipped build
[The figures](../docs/larkspur.md#the-figures) are of 527e77dd's changes to this area, built a little before the other changes beneath it. The rate was to be 70% of the highest that passed in a run before them. None did, so it is 70% of a guess, 34,000.
That search began at once after the load and gave the autopilot 11 s for each rate: one node was 60% idle at 39,000. So the true share may be nearer a half.

- **Returning nodes are now filled.** About six seconds after its return a killed node was 51, 61 and 65% busy, beside a mean of 47 to 55. A zone's loss fell from two to seven bad seconds to one, though on another build and at another rate.
- **A rolling restart's bad seconds are mostly small,** 1 to 4% in 22 of 24. The busiest node had 52 to 95% of its cores in them, and under 80% in most, so evenness alone would not end them. Their cause was not traced.
- **Five of six returns had a bad first second.** That was not traced either.
- **A freeze** makes a fifth of all traffic late for two seconds, which is the victim's share. In the third it is 22 to 40%, when its clients all log in again. We guess that this is what takes the others over the limit.
- **A starved node** makes 8 to 21% late at first, and 3 to 6% from the fifth second on. Half of the pools refuse to be retired, so this goal cannot be met without ending those against their wish.

**The harness had starved an empty node.** Its victim was always the second, which was still held slow after its freeze, and in one run had 18 of 56,000 transactions. It now takes the one with most sessions.
