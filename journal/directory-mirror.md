# Every node mirrors the directory

**Problem.** R12: with the directory down, tenants go on, and so do new connections through any node.
A cache of the tenants that a node has seen is not enough for that: behind one shared address, a
tenant's next connection lands on a node that may never have seen it.

**Chosen.** Each node keeps every tenant's record, in memory and in its store, and follows a feed of
changes. A miss makes the mirror catch up and then reads it, so there is one path into the mirror, and
a record from a direct lookup can never race with an older one from the feed.

**Ordering the feed.** These were weighed on paper; only the last was built.
- *A counter row.* Every change holds it across a flush, so with a 2 ms disk all changes queue.
- *A feed in the leader's memory.* Every failover would make every node read all tenants again.
- *Versions drawn from `unique_id`, and a fence.* Changes commit out of order, so a reader draws a
  fence and waits for the commits stamped below it: at most one flush, and writers never wait.

The feed keeps one row for each tenant, at its latest version, so reading it from zero is the
inventory and there is no second mechanism. Removals are trimmed after an hour.

**A name that is created again.** SCRAM sends the salt before the server can learn that its record is
stale, so "look again after a failed password" would cost the client its connection. Each tenant's
user is its id instead, and the startup message alone shows that the mirror is behind.

**A wrong guess.** Changes reach the disk within five seconds, since flushing the store is dear, and I
thought that enough. The first run of the fault tests killed a node sooner than that while the directory
lacked a quorum, and the node came back not knowing a tenant. Now a mirror that cannot reach the
directory copies a peer's that is further on, which serves empty and old disks too. The same test then
failed again, with no survivor knowing the tenant: mirrors followed the feed 50 ms behind. So `create` now
waits until a majority of the tenant's own nodes have it. What is left: if every node that knew of a
tenant restarts within those five seconds, it is unknown until the directory returns.
