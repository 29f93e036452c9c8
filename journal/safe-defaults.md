# Safe defaults, and consent to a loss

Four known issues had stayed open for one reason: closing them would break a program that worked. Each had a warning or an option, and a script that showed the harm with no option given.
Two more were in no list: a guessable secret only drew a line in the log, and nothing said that a fleet had no backups. The decision is that a safe default outranks an old client, and that each gets an upgrade step.
None of this is on the commit path, and no speed was measured.

## TLS
`--plain-sql` was `private` without a certificate, so that node-postgres could use a bare URL ([why](whom-to-trust.md)). A private network is the very one that an eavesdropper in a data centre is on. It is now `machine`.

| for the URL | |
| --- | --- |
| `?sslmode=require` on all | breaks node-postgres and drivers without TLS on a local cluster, where no wire is involved |
| `local up` passes `--plain-sql private` | leaves a single node on loopback with that fault, and the default untried by every test |
| **no option if it leads to loopback** | chosen: such a URL has no client elsewhere |

A forwarder on the node's machine cannot be told from a client there, unless it is in `--proxies`. With that, both hops are judged.

## If-Match
A `DELETE` that a proxy holds back has the same bytes as one that means the next database ([the proof](bugs/late-call-overtakes.md)), so only the caller can say which. A drop and a rewind now get 428 without the header.
It is an extractor of their handlers, so the API's description has it from the same place. Other changes take it and do not need it, since they destroy no rows.

## Forgetting
The command named the databases after the deed. It now asks first (FORGET-1 to 3).

- **The list that it printed was too short to be a guard.** It left out a partition whose second holder was merely away. But the forgotten node is never waited for again (P9), so if that holder comes back on an old disk, commits are lost with nobody asked.
  A disk that is away now counts as lost, and the first of two orders needs consent too. So does an old disk that has heard of a longer log, and has not got it yet.
- **Refusing while any node is silent** was the simple rule. It would ask for consent for every node of a lost zone, which loses nothing, and so teach operators to give it always. With the directory up, the records say who shares a partition. Only without it does silence refuse.
- **Asking and then ordering** leaves a gap, in which two orders that are each harmless can cross. Each node therefore judges again under a lock. The last replica is among them, and goes on alone only on orders that it has taken itself.
- The question is new in format 12. Before that the command cannot tell, and says so. A node on an empty disk does not know the format while the directory waits, which is just when it is asked, so it goes by what its peers require.

A restore from set-aside files needs the same consent if it takes more than one. Nothing in them says whether they are from one moment. [Half of a transaction](going-on-by-proof.md#half-of-a-transaction-after-two-of-a-partitions-disks-are-lost) has no fix, and is now a limit that the operator has accepted.

## A purge beside a damaged last copy
A `set-aside-N` directory is a log and a store that may not open, with the rows of many databases. Say that its disk was forgotten, and database A is purged. In one history it has the only copy of an acknowledged commit of database B,
and in another it has none. The nodes that remain have the same bytes in both, and the files cannot be read to tell. To erase it loses B's commit in the first, and to keep it keeps A's rows in both. A's cannot be taken out of files that do not open.
So one promise must give way, and it is the one that a person can still keep, by deleting the directory.

The purge used to report success. It now fails and names each such directory, also one that is only waiting for its rebuild. The answer is made of the nodes' alerts, which needs no new request, and so works during an upgrade.
The alert no longer waits for the first purge, since a node of another cell hears of that too late. The status stays 200, because 4xx promises that nothing changed. Nothing tells whose rows are there, so the purge of a later database fails too.

## The secret
| for a fleet that has a guessable one | |
| --- | --- |
| refuse only on an empty directory | the fleets at risk stay so, and cannot replace a node |
| refuse always | a node that is upgraded first cannot start, since only the old secret opens its directory |
| an option to allow it | stays in the unit file for ever |
| **start only with a sound one in `FILE.next`** | chosen: that is the first of the two rounds of any replacement |

`rookery init` refuses it either way. Guessable means under 16 bytes, or under 12 different triples of bytes that are not a run. Length alone passes `passwordpassword`. Counting pairs would refuse some random secrets of 32 hex digits.
A dictionary, as in zxcvbn, would catch words, at the price of a large dependency for a file that the guide has `openssl` fill.

## No backups
A place cannot have a default, so the fleet says that it has none. `--every never` raises the alert too: it archives nothing, and a new database has no backup until somebody asks.
