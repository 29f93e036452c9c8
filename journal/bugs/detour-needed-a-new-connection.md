# A node that could make no new connection got no detour

**Found by.** Review of detours.

**How it showed.** Behind a firewall whose table was full, a node lost one link and kept the other. It went on leading, and writes across partitions that needed the lost link failed for as long as that lasted.

**Cause.** A detour is a new connection from the third node.

**Fix.** From format 9, a link for which no detour opens is carried on the links that there are (`node/src/network/tunnel.rs`). It goes back to the direct way when that opens.

**Test.** `a_tunnel_carries_a_link_on_those_of_a_third_node_and_ends_with_it`. The script with a firewall and real processes, which showed it, passed too.

**Cost.** A tunnel carries 256 KiB in a round trip. Each attempt to reach a silent node asks one peer one more question.
