# Creating a database without its whole cell, and living beside a dead zone

**Problem.** In a cell of 99 with names, a creation called every node, each of which then fetched the directory's news: over 600 packets. And each survivor of a dead zone spent 4.5% of a core on the absent.

## Creating
All were called so that no name server would give a decoy for the new label.

- **Only the three holders are called.** A name server that lacks a label catches up, but only if it may be behind: not while its request for news waits at the directory. Such lookups share one round in 50 ms, so made-up labels still cost an idle directory nothing.
  Asking the holders for the label was no option, since the label does not say who they are.
- **Mirrors follow less often in a large cell,** every 5 ms for each member. In a burst even the holders wait, half a millisecond for each member, and share a round.
- **The roster is decoded once.** A creation still locks its rows, and compares their versions.
- A name server copied the list of all its peers to see whether it had any.

Every mirror still applies every creation. That, and hashing the password, is what remains outside the directory's leader.

## A dead zone
Each absent address was dialled 2.5 times a second, and tried by a detour every two seconds, at a TLS handshake each. Beyond two absent addresses they now share those rates. When any answers, all are tried at once, so a zone that returns is found as soon.
The price: if a node returns where only a detour reaches it, and does not dial first, that takes a second for each absent node. Asking one peer about all of them would not cost that, but needs a new message.

## Figures
99 one-core processes on eight cores of a crowded machine, quick builds, 128 callers, one run each. CPU includes the idle load. The last two changes of the list came later.

| | before | after |
| --- | --- | --- |
| creations a second | 114 | 344 |
| for each: CPU of all nodes, and of the directory's leader, ms | 66, 3.6 | 18.5, 1.9 |
| for each: packets | 718 | 86 |
| an idle node, % of a core and kB a second | 2.5, 7 | 2.3, 6 |
| the same 10 s and 38 s after a zone was killed | 6.4, 271 and 7.0, 385 | 2.1, 4 and 2.8, 84 |

On a quiet machine of 32 cores, with nodes of two, `rookery-bench tenants --tenants 6000 --creators 128` created 508, 524 and 552 a second before (12399409), and 910, 941 and 958 after (4e9d01e0), in turn.
The goal is 2,000. The directory's leader took 1.9 ms for each in the table above, which would allow about 1,000 on two cores, so it is the likely limit. It still reads and encodes each change once for every mirror. Joins still scan all machines.

## Again, on the shipped build
Placing a database no longer copies each member, and judges only the copysets of the node that it starts from. With that, the same command created 1,396, 1,384 and 1,427 a second on 32 quiet cores. **Its gain by itself was not measured,** and most of the step from 950 is the build's.

We had blamed the directory's leader. On ten cores, before that change, a creation took 1.7 ms there and 15 ms on all 99 nodes together, so 2,000 a second would take all of one machine's 32 cores. A profile of nodes that share cores is flat, and two fifths of it is the kernel, mostly waking threads.
And 128 callers cannot ask for more: each waits 90 ms, of which up to 50 are for its holders' next round. A cache of the feed's last page was thought through and not built, since the whole feed took 8% of the leader in a cell of 33.

## A thousand nodes on one machine
**`make thousand-nodes` did not pass after the first changes.** On six cores of a crowded machine, 120 nodes had not ended after nine minutes, and with 90 a change of cells was refused, because a node did not answer. Whether the crowding explains that was not found out.

It failed twice more with 210 nodes on ten cores, both times with "node N does not answer" while tenants changed cells. A call that was passed on to another cell failed if that link broke, even a read, which now goes to the next contact.
And when all peers were late each node probed five times as often, though no alarm could come of it. That is mended too, and its gain was not measured.
With both, 150 nodes on eight cores got as far as restarting nodes, and had not ended after ten minutes. Over 2,000 links were lost in each of the last minutes, and compilers filled the machine's other cores. **It has not been run on a quiet machine.**
