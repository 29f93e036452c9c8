# Creating a tenant is one transaction

**Problem.** A tenant is a row in the directory and a Raft group elsewhere. A crash between the two
must leave neither an orphan group nor a tenant without one, and creating must take few flushes.

**Options,** weighed on paper.
- *Record "creating", make the group, record "ready".* Two directory flushes, a state that every
  reader must know of, and a task that finishes or undoes what crashes leave.
- *Make the group inside the open transaction* (chosen). It holds the lock on the new partition's id
  meanwhile. A node that holds a replica which its mirror does not know asks the directory, which takes
  the same lock: no row then means no row ever, and the replica is destroyed. Dropping needs nothing
  more, since a dropped tenant's replica is just such an orphan, also on a node that was down.

**Repeats.** The password is derived from the request's key, so a tenant whose verifier equals the
request's was made by that request. The same rule covers a lost leader and a lost HTTP reply, and
the directory keeps no table of requests.

**The operator's token** is derived from the cluster's secret, and each node keeps its hash. A random
token kept in the directory could be rotated on its own, but could not be checked by a node with an
empty disk while the directory is down, which is exactly when `fleet forget` is needed. Random tokens came later, beside it (whom-to-trust.md).

**Founding** needs every node of `--join`, not a majority: two machines with new disks are a majority
of three, and would found a second directory beside the one that the third remembers.

## Figures
Three local nodes with `--disk fsync=2ms --node-cores 4`, over HTTP, on a machine that was busy with
other work (load about 30 on 32 cores).

| creating | at once | p50 | p99 |
| --- | --- | --- | --- |
| the first 300 | 1 | 15.9 ms | 25.5 ms |
| the next 4,000 | 16 | 23.6 ms | 31.5 ms |
| the next 2,000 | 4 | 22.4 ms | 26.7 ms |

The first version had a p99 of 51.7 ms with 16 at once: the order of the voters was the same for every
tenant, so one node led all 9,000. In that version the last 300 of 9,000 took as long as the first 300
(p50 18.8 ms and 18.2 ms).
