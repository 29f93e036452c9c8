# Names that follow leaders

Through a balancer, most statements take a second hop, and every tenant has connections through every node, so one slow
machine slows all. With `--dns-zone` a database's host leads to its leader instead (R15). `control/src/names.rs` decides, and
`node/src/sockets/dns.rs` has the sockets. The alternatives below were reasoned about, and not built.

## The label
It must be unguessable, last for life, and need no new stored field. One derived from the cluster's secret would change
when that is replaced. The SCRAM salt is random, is kept when passwords change, and goes with the record between cells, so the
label is an HMAC of the tenant's id and name under the salt. The price: a client that knows a database's name and user is told
the salt when it logs in, and can work the label out. The label grants nothing.

## Finding the leader
Leaders are in no record, and publishing them would put every election on the directory (R12). So the name server asks the
home's replicas, which answer from memory and wake nothing (R8). The highest term wins. The answer is shared for 250 ms.
Each replica gives its own SQL address, since `NodeInfo` is stored and has none. That is also what keeps a dead, paused, stopping
or isolated node out of the answers: it gives none.

A group that has left memory has no leader, and elects whichever replica is asked first. So the name leads to a replica whose own
gateway would ask it first. If there is none, the first live replica is told to do so.

## Other cells, and labels that do not exist
A label cannot name its cell, since tenants move. One that the mirror lacks is put to a contact of every cell, and the cell that has it is
remembered. Each cell that lacks it offers its winner of a rendezvous hash, and the best of those is the *decoy*, so all name servers
agree on it, as they do on a real answer. A decoy is asked for its address like a replica, so it takes about as long.

A node makes 200 such searches a second at most. Beyond that it gives a decoy of its own cell, from memory. So during a flood a
tenant of another cell that this node has never resolved costs a hop, and one who holds a candidate label can tell by timing, or by
asking two cells, whether it is real. They can also watch whether its address ever moves. With 128 bits, nobody finds a candidate by guessing.

## Cut off
"Fewer than half the cell" would silence the survivors of a large failure, whose tenants may be well. So a node with no peer at
all answers SERVFAIL to everything, and one in a minority does so for the tenants of which it reaches no majority. That alone would show which labels are real, so it
does the same for a made-up label whose three decoys it mostly does not reach.

Sessions go by the same test (`control/src/node/isolation.rs`), once it has held for a second beyond the loss of the links. They used to wait ten seconds for each statement, and thirty for a
commit. A statement is still tried once, since the mirror may be wrong about the replicas, and then fails with 40001, or a commit under way with 40003. In the
simulator that came within 4 s of the cut and within 1 s from then on, for a node and for a zone, and a cut of 1.7 s failed nothing. Only sessions that came by the
name are also ended. A node cannot tell being cut off from having outlived its peers, and in that case another connection would be no better, while its session's state would be lost.

## What was seen
By hand, on five local nodes on a busy, shared machine, in a build that was not fully optimised, one run each:

| | |
| --- | --- |
| the name led to the leader straight after `db create` | 20 of 20 |
| sleeping groups were then led where their name had led: after eviction, and after a restart | 20 of 20, and 20 of 20 |
| leaders awake before and after those 20 queries | 1 and 1 |
| a paused leader left its name after | 0.4 s |
| 2 s after that node was resumed, led where the name had led | 18 of 20; the other two were not looked into |
| real queries answered in 50 ms, beside 5,000 and 20,000 random labels a second at the same node | all of 311, all of 313 |
| the same beside 120,000 a second | 48 of 93; no wrong address |

## Through a caching resolver
`make failover-by-name` has ten databases led by one node, whose clients connect anew for each commit, through Unbound, at `--rtt 1ms`. These are the seconds from the
signal to the next commit, of the luckiest, the sixth and the unluckiest database, in one run each on a busy machine.

| the leader is | answers live 5 s | 2 s, and a node that stops serves on |
| --- | --- | --- |
| killed | 0.7, 4.0, 5.9 | 0.8, 2.7, 3.0 |
| paused | 0.8, 2.5, 5.9 | 1.4, 2.8, 3.7 |
| told to stop | 0.7, 3.7, 5.8 | 0.3, 0.5, 0.5 |

The wait was the cache's, and not the election's. So answers now live for two seconds. Only a new connection asks, so that costs little.
The last row was a surprise: an orderly stop was as bad as a crash, since the node closed its port while its address was still cached. It now leaves the names, hands over,
and goes on forwarding until the answers have expired and its pools have followed.

## Left to do
Replies are not rate-limited by source, and `--rtt` does not delay them.
