# Limits that lock nobody out

**Problem.** A lockout by database is a weapon for anyone who knows its name, and one by address hits everyone behind it. There was
one already, by accident: a login was charged to the tenant's share *before* its password was checked.

**Chosen.** Nothing right is ever refused. Addresses that fail share one slow lane, which bounds their handshakes and guesses together,
however many they are. A script that is now `make siege SIEGE=strangers`, a node of two cores on a shared machine:

| flood | | got through a second | node's cores | a tenant's query |
| --- | --- | --- | --- | --- |
| handshakes | no limit | 1,578 | 1.96 | 898 ms |
| | the slow lane | 474 | 0.72 | 2.1 ms |
| | and P-256 | 489 | 0.18 | 1.0 ms |
| rubbish | no limit | 23,370 | 0.90 | 1.2 ms |
| | a turn only before costly work | 24,383 | 1.18 | 1.4 ms |
| | a turn for every connection | 490 | 0.14 | 1.2 ms |

**Wrong guesses.** I took a handshake to cost 0.15 ms, and it cost 1.3: the self-signed key was P-384, its library's default, and
so was the key exchange, and `ring` has no fast code for that curve. And I took health checks to be free. `/readyz` walks all of a node's
replicas on the thread that commits, and needs no token, so requests without one are now counted too.

**Before and after,** two runs each:

| they send | got through a second | node's cores | a tenant's query, ms | its login, ms | before: cores | query | login |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | | 0.03 | 0.7 | 8 | 0.02, 0.04 | 0.6, 1.0 | 11, 12 |
| TLS handshakes | 489, 494 | 0.18 | 0.6, 1.0 | 9, 10 | 1.96, 1.99 | 835, 898 | 260, 261 |
| wrong tokens | 200 | 0.11 | 0.7, 0.8 | 8, 9 | 1.30, 1.35 | 8, 17 | 11, 17 |
| requests for a page | 249, 250 | 0.19, 0.20 | 0.7, 1.0 | 8 | | | |
| rubbish | 490, 495 | 0.13, 0.14 | 0.8, 1.2 | 8 | 0.90, 1.07 | 1.2, 1.9 | 11, 15 |
