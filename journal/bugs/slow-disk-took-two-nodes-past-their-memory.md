# One slow disk took its own node, and a sound leader, past their memory

**How it showed.** Nodes of 512 MiB, one disk that writes 1 MiB a second, and thirty databases that each take 30 MB. The leader ended sessions for want of memory, and the slow node took in all that it was sent.

**Cause.** The entries that a leader keeps for a follower, and those in flight to it, were bounded for each partition and not for the node.

**Fix.** All of a node's replicas together keep 48 MiB of entries that could be read back from the log (`multiraft/src/tail.rs`). A follower with 32 MiB still to write drops large appends as if they
were lost, and at 64 MiB all of them (`GroupCommit::has_room_for`). Its leader repeats them. In the same case the leader now peaks at 174 MiB, and the slow node at 224.

**Test.** `a_follower_whose_log_stalls_takes_bounded_memory_of_every_node_and_then_catches_up`, which has an entry in `tests/mended-bugs` for each bound.

**Cost.** A follower that is far behind is fed from the leader's disk sooner, and some appends cross the network twice. Not measured.

**Attacked.** An independent review read the fix, saw its test fail without each bound, and swept some 4,400 fresh seeds of the simulator, which does not aim at these bounds. It found nothing.
