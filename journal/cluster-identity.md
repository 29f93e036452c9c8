# Which cluster a disk belongs to

A cluster used to be whoever knew its secret. But a secret is used again, and is copied with the disks, and every cluster drew the same partition ids.
So one cluster's tombstones and lists of members were obeyed by another. The rule now: **where a node cannot prove that it is safe to go on, it waits
and says for what, and it never erases what may be the last copy of anything.**

## An id, checked where everything passes
`rookery init` draws 128 bits, and every node keeps them in the file `cluster` (`node/src/disk/cluster_identity.rs`). They are checked in one place, the handshake.
A disk reaches others only through links, so that checks every disk too, and no message needs to carry the id. Nodes of two clusters refuse each other,
and both say so in their logs and in `fleet status`. Neither takes the other for the node's former disk, or for its successor.

**A blank node** has no id, and joins the cluster of the first peer that has one. It writes the id before it reads anything else from that peer, so a disk never
holds anything without it. Blank nodes are linked to each other before `init`, so the id also travels on links that are up, ahead of all that follows it. If two ends
have joined different clusters meanwhile, the link breaks. A blank node that joins the wrong cluster had nothing to lose; empty it again.

**`init`** draws the id after all nodes have pledged, so one that was cut short is finished under the same id. A node that has an id while nobody is pledged has
met a cluster, and refuses. So does one that has started over after damage, since the file outlives the identity. A second `init` on empty disks, while all who remember
are away, cannot be told from a first. It makes another cluster, which does the first no harm.

## Clusters of format 1
They drew no id, and cannot agree on one before they have links. Letting such a disk join the first cluster that it meets would keep the bug for
just those disks that have lain longest. One reserved id for them all would not tell two of them apart. But node ids are random, so two disks that have heard of
the same node are of the same cluster. At its first start a disk of format 1 notes the nodes that it knows, from its mirror and its replicas' members, and those are its cluster's id for good.
Two such ids are the same if they share a node. Across cells they share the root's contacts. Nodes that join later inherit the set.

A disk that was away while every node that it knew was replaced shares none, and is refused. All its replicas were rebuilt long before.

## Copies
A copy of a cluster has the same id, and must: from inside, it is a cluster that has moved. Only the operator knows which, and says so with `--join`. So a node whose
address has changed, or whose files are copies, dials its seeds and shuns every address that its disk tells of, the mirror's too (`node/src/network/discovery.rs`). That is
kept across restarts. It ends when a node at one of those addresses is linked to it or to one of its peers, which shows that it is meant to be among them.

A copy that is told to join its original does so. That is a second run of one node, which is not this file's subject.

## Damage
A node with a bad block may hold the last sound copy of every other block. So it starts over only on its peers' word: see [rot-empties-the-cluster.md](bugs/rot-empties-the-cluster.md).
