# A node of another cell was never dialled by a detour

**Found by.** An independent test of clients' records under faults.

**How it showed.** Packets from a database's leader to the nodes of another cell were dropped for 14 s. Clients of two of those nodes committed nothing for all that time, though both nodes could reach the leader's followers.

**Cause.** A link that is not resumed in time must be made anew. Each attempt at a node of another cell was given up after a second, since a call may wait for it. A detour is tried only once the direct way has timed out, which takes up to three.

**Fix.** The attempts that no call waits for get nine seconds.

**Test.** `a_node_of_another_cell_is_reached_by_a_detour_if_the_direct_way_is_silent`. In five such cuts on real processes, the longest wait was then 8.7 s.

**Cost.** While a silent node of another cell is being called, peers are asked for detours to it, as for a node of their own cell. The helper is drawn at random, so each one that is cut off too costs another attempt.
