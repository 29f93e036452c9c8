# Cells, and a root that is the first cell's directory

**Problem.** One directory held every tenant and node, every node mirrored all of it, and every node pulsed
every other five times a second. At 1,000 nodes that is 5,000 pulses a second from each, a million records in
each node's memory, and one packer for three million replicas. Yet most fleets will be one cell, and must not
pay for the others. The options below were weighed on paper; only the chosen ones were built.

## Where the root lives
- *A Raft group of its own, always.* A fleet of three nodes would hold a second control partition, which the
  packer must move, and every creation would be two commits in two groups.
- *A group of its own, founded with the second cell.* It must then be filled with the first cell's names while
  that cell goes on creating them: a migration that runs once in a fleet's life, and so is never well tested.
- *More tables in the first cell's directory* (chosen). One cell writes one more small row in the commit that
  it makes anyway, and the second cell finds the map complete. The price is that the root and the first cell's
  controller fail together, and that this controller also answers for the root.

That price is small because the root is seldom asked. A tenant's id is drawn from its first cell's range, and its
user is its id, so a login names the cell to try. The root is needed to create a tenant, to admit a node, to
issue a token, and to say that a name does *not* exist. With it down, a tenant that has moved is found by asking
one node of each cell.

## Who takes a name
The obvious order is to claim the name at the root and then create the tenant in its cell. But a creation that is
held up on its way can then arrive after its claim was released and taken by another cell. So the *directory*
claims, inside the transaction that holds the name's lock, and every request to the root bears a number drawn under
that lock (`directory/root/name_ownership.rs`). A claim that is left over does no harm, so nothing has to clean up.

## How a gateway reaches another cell
- *Pipe the connection to a node of the tenant's cell.* A node then needs one link for each cell. But nine in ten
  statements pay another hop, a session dies with either of two nodes, and one whose tenant changes cells needs
  the other way as well.
- *Call the leader directly* (chosen). R11 holds as it is. A link to another cell carries no pulses, is dialled at
  the first call, and is closed after 20 s without use. "Use" includes whatever a service keeps for the caller,
  which it shows by holding the link, so an idle transaction or an advisory lock is not cut off.

So a node's standing links are its cell's, and its other links follow its clients' traffic, not the fleet's size. A
balancer that spreads busy tenants of every cell evenly over all nodes does make each node link to many leaders.

A node knows nine *contacts* in each other cell, and starts with one that its own id picks. Knowing every node would
spread the load better, and would be state that grows with the fleet.

## How cells form
A cell of one or two nodes would have a directory that one disk can lose. So a node for which no cell has room waits
for two more, in other zones, and after ten seconds alone joins a cell that is full, up to half as many again. A
fleet that fits in one cell stays one whatever its zones, and a cell that one zone has filled still takes its share of the
others. A node never changes cells: emptying it and giving it a new disk under a new name does the same.

## What a cell of 100,000 tenants showed
The simulator's controller spent two thirds of its time in the steward's round, which looked at every tenant again after
every move that ended. A round now looks only at the tenants on which something has begun. A pass over all of them, by the steward
or by the autopilot, waits a tenth of a millisecond for each tenant after the last: under a second at 9,000, and ten at 100,000.
Each node also went through all its cell's tenants after any change, to find its own, which its mirror now lists.

## What is left
- Pulses cost about a thousandth of a core for each peer, which is why 300 processes on one machine ran only in cells of 30. They have
  since become rare in large cells ([fewer-packets.md](fewer-packets.md#heartbeats)).
- Tokens are copied to every cell, and the whole list is sent whenever one changes. That suits thousands, not millions.
- Replicas still compare notes with their peers every half minute (`groups-that-sleep.md`). That is an inventory, but
  of a node's own replicas, and no controller sees it.
