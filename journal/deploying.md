# Trying the deployment guide

[The guide](../docs/deploying.md) was run twice, before there was a Debian package: the binary and the unit were then copied by hand.

Its commands were run as they stood, on five virtual machines of one core, under systemd 252, with HAProxy 2.6 and an S3 server.
Meanwhile one client logged in through the balancer and inserted a row, over and over, with `verify-full` and channel binding.

| during | logins and inserts | failed | slowest |
| --- | --- | --- | --- |
| the first seconds | 151 | 0 | 0.57 s |
| the upgrade of all three nodes | 269 | 0 | 0.11 s |
| a new secret | 181 | 0 | 0.10 s |
| a new certificate | 74 | 0 | 0.10 s |
| `db2` killed, wiped and replaced | 246 | 0 | 0.14 s |
| `db3` drained onto `db4` | 322 | 1, when the balancer was restarted rather than reloaded | 0.09 s |
| a new password | 41 | 0 | 0.09 s |

No acknowledged row was missing at the end, nor from a restore, nor from one on a new cluster after every node was wiped. The zones had no delay
between them, the database was small, and the upgrade was to the same build: `make upgrade` tries two. `systemd-analyze verify` passes the unit.

The names were tried later, from step 1 to step 4, on one machine: three nodes and HAProxy on loopback addresses of their own, without systemd, so the unit's
capability for port 53 was not tried. One Unbound served `example.com` with the delegation above, and another resolved for the client, which
logged in by the database's name with `verify-full` and inserted a row, over and over.

| during | logins and inserts | failed | longest time without a commit |
| --- | --- | --- | --- |
| a restart of all three nodes, one at a time | 152 | 0 | 0.36 s |
| the leader killed, wiped and replaced | 163 | 45, all refused by the dead address | 3.0 s |
