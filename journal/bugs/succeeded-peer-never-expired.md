# A node could wait for ever for a dead peer's list of partitions

**How it showed.** By reading, and then in a test. A node wakes from a pause and asks its peers what they share with it. If it then learns that it, or one of them, has been succeeded, and that peer is dead, it is never `up`.

**Cause.** The question is withdrawn when a peer expires. A succession struck the peer from those that are heard, so it never did.

**Fix.** The peer stays heard until it expires (`Peer::start_over`).

**Test.** `a_peer_that_is_dead_when_its_run_or_this_one_is_succeeded_is_not_waited_for`.

**Cost.** None.

**Attacked.** An independent review only read the fix. It found nothing.
