# A late order made a lost disk a member again

**Found by.** The simulator: `churn`, seed 1200216, at e492f092. Later builds draw other schedules from that seed, so it was replayed on that one.

**How it showed.** A disk was wiped at 174.65 s, and had left its partition by 175.42. At 175.47 it was invited again, and at 175.68 all machines lost power. The partition then waited for that disk, and for `fleet forget`.

**Cause.** An order that named it was still on its way. A leader invited any node that it had not yet found to be dead, which takes a second. The disk was barred only at 176.2.

**Fix.** A leader takes an order up only once each newcomer that passes for alive has answered a call. And it invites no disk that is barred.

**Test.** The story `late_order_names_a_lost_disk`, and `a_late_order_invites_no_disk_that_has_been_replaced`.

**Cost.** One round trip before a replica is added.

**Seed 1200434, replayed on 686a2d9a,** is no late order. A disk that was alive became a learner, was wiped 1.5 ms later, and then the machines lost power. That is a power cut that takes a member's disk, which
[waits for `fleet forget`](../going-on-by-proof.md#what-it-costs). The nodes advised that, and the simulator's operator did not run it. We weighed passing over a barred learner once all voters have reported. That is not safe:
a voter's record takes a promotion in only after its log has, so all three can report a learner that has since voted.
