# What a tenant waits for when it wakes

**Problem.** Tenants that connect once in two minutes missed the limit ten times as often as on PostgreSQL. Of a first order's 37 ms, an election took 10 and
the reservation of its serial id 4. Every replica left memory after a minute, however much memory there was. And a block of ids began at one value, so a
tenant with under one insert a second logged two entries for each.

## The election
| option | |
| --- | --- |
| resume as leader without one | `raft` has no constructor for that state. Not built |
| a longer idle time | it bounds nothing: 100,000 new tenants would all stay. Not built |
| keep the most recently used, up to a count | **built.** One for each 192 KiB, at about 15 KB each. Larkspur's 9,000 fit on a node of 2 GiB, and a node of 1 GiB spends about 80 MB |
| elect during the name lookup | it would hide most, but resolvers and monitors would wake tenants. Not built |
| elect from the startup message | **built,** for those that were evicted or lost their leader. The catalog is loaded only after the password, since that is the tenant's time |

Three things had relied on eviction. A slow node's idle leaders went away by themselves, and it now hands them over. The routine comparison of replicas looked at
every leader in memory, and a node whose log crawled handed over all of them at once. Both now pass over the idle ones.

## The id
| option | |
| --- | --- |
| reserve 32, and give them back at rest as before | two entries for each visit. It is what happens while memory is short |
| reserve at login | a tenant that only reads would write, and be backed up again. Not built |
| count a leader's opening entry as a reservation for all sequences | every failover would make all sequences skip, used or not. Not built |
| reserve 32, keep them for 15 minutes, and begin when an `INSERT` is prepared | **built.** They are given back before a handover, a backup or an eviction |

The price is PostgreSQL's own: after a crash the next id was 35 and not 4. The first version forgot backups, and a restored sequence went on at 39 where a test expected 8.

## Figures
A lookup, a login with TLS, two statements prepared and one order, on an idle cluster of three. The round trip was 20 ms and the flush 40 ms, so that a busy machine
hardly matters. Medians of twelve in ms, with the range; one run of each.

| | before (release build) | after (quick build) | what gains |
| --- | --- | --- | --- |
| 30 s after the last order | 508 (503 to 519) | 468 (464 to 471) | the id: one flush |
| first order ever, after 150 s idle | 652 (643 to 679) | 468 (464 to 478) | the id, and 144 by staying in memory |
| after all nodes were killed | 656 (649 to 668) | 547 (544 to 552) | the id, and 69 by electing during the login |

**Under load it was not shown.** On three one-core nodes at 2,000 tps, beside compilers, 195 of 1,497 waking transactions were late before, and 218 and 103 in two runs after.
Of all 241,000 transactions, 590 were late before (a release build), and 4,981 and 1,341 after (a quick one). Those runs say more of the machine than of the change.

**Left.** Each statement that is prepared still waits for its own confirmation of the leader, and so does an id that is returned. The name lookup asks all replicas.
Plans are made again for each visit, and are not shared between tenants.
