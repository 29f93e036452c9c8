# A node that restarted with proof lost a commit, or served without one

**Found by.** Review of restarts by proof, which listed both cases as limits.

**How it showed.** On three real processes, in two ways. A node's disk and its stamp in `/dev/shm` were put back together while the other holder of a commit was paused: it elected the laggard, and the commit was gone for good.
And a node that had been forgotten started on its disk beside another forgotten one that was only paused: they served old rows. 686a2d9a waits in both, and loses nothing, so both came from the proof.

**Cause.** A replica whose machine proved its disk current [did not wait for a member that was away](../restarting-with-proof.md). The proof says only that disk and memory agree.

**Fix.** That rule is gone, and every restarted replica hears from all members (P1). No narrower rule will do: in both cases the two nodes that decide have just the bits that they would have after a plain kill, with the third destroyed.
The proof still spares `fleet forget` beside an empty disk, as in 686a2d9a. A node that is put back *while it runs* never restarts, and [has no fix](../going-on-by-proof.md#a-running-node-that-is-put-back-with-its-memory).

**Test.** The stories `machine_put_back_with_its_memory` and `given_up_disk_meets_a_forgotten_node`, and `no_disk_lets_a_restarted_replica_pass_over_a_member_that_is_only_away`.

**Cost.** Availability. A process that restarts while another node is away stops the partitions that they share, until that one is back or forgotten.
