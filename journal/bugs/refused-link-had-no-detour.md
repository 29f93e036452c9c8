# A firewall that rejected two nodes' connections stopped their databases

**How it showed.** Three nodes each led one partition of a database. Connections between two of them were answered with a reset, as by a firewall's `REJECT`. In 45 s no write across the partitions committed,
through any node. When the same packets were dropped, the longest wait was 2 s.

**Cause.** Both nodes keep a majority, so nothing fails over, and they need a detour by the third. That was tried only when dialling met silence. A refusal was taken to mean that the node was not running.

**Fix.** An address that has refused connections for 2 s is tried by a detour too, and again every 2 s.

**Test.** `a_peer_is_asked_for_a_detour_to_an_address_that_keeps_refusing`. On the three nodes every write now commits, and the longest wait was 2.4 s.

**Cost.** While a node is not running, each other node of its cell makes one more TLS handshake every 2 s; not measured. Only nodes that keep a link by its address do this: a call to another cell is still not sent on a refusal.

**Attacked.** An independent review put three nodes in network namespaces of their own, and tried a reset at one end only, ICMP's "port unreachable" and "prohibited", and a reset one way with a drop the other. Writes paused for about 2 s,
and each was applied once. A node that had lost one link, and could neither make nor take a new connection, [still got no detour](detour-needed-a-new-connection.md).
The third node could give up its link to that one, but it cannot tell whether the fault is its own, or only a moment's load.
