# A node that woke from a pause dialled its peers hundreds of times

**Found by.** An independent test of clients' records under faults.

**How it showed.** After a pause of 3 s a node made 400 to 900 connections in a second, and its clients waited 1 s where 0.1 s would do.

**Cause.** The end with the lower id decides that a link is resumed. A peer that had given the link up only hung up, so the node took each new connection for a success and its end for a reset.

**Fix.** A link ends once four connections in a row have brought nothing (RESUME-3 in `node/src/network/resumption.rs`).

**Test.** `a_node_that_wakes_does_not_keep_resuming_a_link_that_its_peer_has_given_up`.

**Cost.** A link ends, and its transactions with it, if three new connections in a row are reset before the first frame.
