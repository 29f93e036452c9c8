# A path that dropped only large packets stopped databases

**How it showed.** Three nodes each led one partition of a database. Packets of over 1,400 bytes were dropped between two of them, as where the MTU is set wrongly. In 45 s no write of 20 kB across the partitions committed,
through any node. It was the same when one node's packets were dropped on both its paths.

**Cause.** The handshake was small enough to pass. So the link was made, stalled at the first large frame, was given up, and was made again at once. No detour was tried, and the node was never away for long enough to be done without.

**Fix.** Each end pads the TLS handshake with 10,000 bytes, which is more than a jumbo frame (`auth/src/secret.rs`). Such a path is then like one that is cut.

**Test.** `a_path_that_drops_jumbo_frames_either_way_is_not_taken_for_open`. On the three nodes every write now commits, and the longest wait was 4.2 s. With both of a node's paths narrow, the other two serve after 14 s.

**Cost.** 20 kB for each connection between nodes, and no further round trip at the usual initial window; not measured. The padding is in fields that earlier builds pass over, so they can still tell why they are refused.
A path that is merely very slow still counts as open: at 20 kB/s between two nodes the same writes went on, and waited up to 13 s.

**Attacked.** An independent review put three nodes in network namespaces of their own. With packets of over 1,400 or 576 bytes dropped one way between two, writes paused for about 4 s, and with all that left one node, for 2 s.
But with all that went to one node, none committed in 25 s. That node kept its majority by a link that had been made earlier and carried only small frames, and no detour could be made along the same path.
So a node that is asked for a detour now sends 10,000 bytes each way over its own link to that end, which then stalls and is given up too (`a_link_whose_path_has_narrowed_is_given_up_once_a_detour_is_asked_for_along_it`).
Writes through the other two then paused for 5 s. That costs 20 kB for each such request, and a `Pong` now repeats its `Ping`. This build and f7406d8 both say why they refuse each other, whichever dials.
