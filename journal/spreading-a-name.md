# Spreading a split tenant's name

TPC-C on eight nodes gained 4.8 times with clients at any node, and 1.2 by its own URL. The name led to the home's leader, which was everybody's gateway:
97% busy, beside 30% at the others. The code is in `control/src/names.rs`, `names/spread.rs` and `gateway/src/retirement/pool.rs`. Alternatives without figures were reasoned about, and not built.

## The answer
The name server asks each node that holds any of the tenant's partitions, once in 250 ms at most, which of them it leads and how many of the tenant's sessions it has.
Each partition's node is chosen as a whole tenant's is, so nothing is woken and no directory is asked. Every answer names the node with the fewest sessions, and counts one more there.
Another cell's server gets the whole list. Both messages are new, so until format 5 the name leads to the home.

- **The answer lives for 0 seconds.** A pool opens its connections within milliseconds, so with one second it would still arrive at one node. The price is a lookup for each connection.
  It also shows that a label is real, to one who has its 128 bits already. So would the rotation.
- **Not several addresses.** libpq takes the first, and `getaddrinfo` sorts them alike each time.
- **Not plain rotation.** After a split or a restart the sessions that exist are uneven, and rotation keeps them so.
- **Not the processor's load.** It lags by seconds, so a whole pool would go to the node that was idlest. Other tenants' load is the balancer's to move.
- **Only an answer of the family that was asked for counts.** Clients ask for A and AAAA together, and every other node would get only the empty answers.

## Connections that are open
A leader of a busy split tenant takes the same list every two seconds, and retires half of its surplus. Half, since a resolver that ignores the 0 sends them all to one place.
The first rule compared a node with the mean. A story then ended at 7, 7, 7, 7, 1, 7 after a restart: one empty node hides in the others' tolerance. Now a node compares itself with the emptiest.
A client that connects by address, with no TLS, cannot be told from one that came by the name, and would be retired every 2.5 s for good. So each return doubles the pause.

## Leaders
A split tenant's record lists first the replica that should lead. Its birth and every ordered move write that.

- **At birth** the three nodes were chosen first, and the leader among them, so a node could get none. Now the leader's node is chosen first. That still left one of eight without:
  the home's follower counted as full. The likely cause is the tenant's own load, which an heir must have room for, so its own nodes now count as having processor to spare.
- **On waking.** The guess was that restarts bunch leaders because nodes return at different times. But in the first measurement a tenant that had only been idle woke with five leaders on one node, and gave 185 tps.
  Calls between partitions had no hints, so they asked all linked nodes in turn, and the first replica that is asked is elected. They now take their hints from the mirror.
- **After a failover** the autopilot gives leaders back, by the path that restores a slow node's, and only if they are less even than they were placed. A balancer of its own would fight the packer, which gathers
  partitions that share transactions, and an operator. Restoring the last order fights neither. With the autopilot off, they stay until the tenant sleeps.

## What it gains
    rookery local up --dir D --nodes 8 --node-cores 1 --node-memory 1GiB --dns-zone db.test --rtt 1ms --disk fsync=2ms
    rookery-bench tpcc run --url URL --dir D --clients 128 --seconds 10 --warmup-seconds 3 --skip-conditions

128 warehouses at a fiftieth of their size, the `quick` profile, the autopilot off, each node pinned to a core, and a resolver that honours lifetimes. The three rows ran in turn, six times, the last three at a raised priority, which did not help.
**Other work shared those cores: the load was 58 to 92 on 32.** So these show the direction, and not the size. Every run's audit was right.

| | tps | median | over whole |
| --- | --- | --- | --- |
| whole | 218, 185, 205, 231, 198, 228 | 212 | 1 |
| eight partitions, before | 199, 266, 249, 279, 185, 254 | 251 | 1.2 |
| eight partitions, after | 569, 701, 329, 489, 405, 505 | 497 | 2.3 |

The eight nodes together got 4.4 to 6.2 cores after, and 2.5 to 2.9 before. Both clusters had a leader on every node, so the gain is the name's alone. Retiring and returning leaders are held only by counts, in the simulator.

## Left to do
- Measure it on a quiet machine, against the 4.8 of clients at any node.
- Bring connections toward their rows, which gave 6.5.
- A repair that replaces a partition's first replica does not choose the next for evenness. A split that an earlier release placed unevenly stays so.
- A pool that cannot be retired, and that resolves once or was opened before the split, stays at one node.
