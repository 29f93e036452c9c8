# Two old disks lost a commit in silence, though there was a trace

**How it showed.** On real processes, nodes 0 and 1 commit a row while 2 is down, and are put back to snapshots. They served without the row, and were `up`, in two cases. In the first, node 0's machine
had stayed on, so its disk was known to be old. In the second, all lost power, but node 2 had been running for seconds after the snapshots were taken.

**Cause.** A partition waited only if a majority of its disks were *known* to be old, though an old disk beside an unproved one is no safer than an empty disk beside it. And the marks that a node heard
reached its disk only when a peer restarted, so a power cut erased them however old the snapshots were.

**Fix.** A disk that is known to be old waits if it makes a majority with unproved ones (P13). The marks go to the log with a write that starts anyway, twice a second at most.

**Test.** `model_of_a_disk_that_is_seen_to_be_old_beside_a_snapshot` and `model_of_two_snapshots_that_a_peer_has_on_its_disk_as_overtaken`. The story `old_disk_after_a_power_cut` waits, and then has every commit.

**Cost.** One old disk now needs `fleet forget` if another holder's machine restarted at the same time. After mere kills it needs none. A busy node logs about 60 bytes for each peer twice a second. Not measured.

**Attacked.** An independent review read the changes to the simulator, and ran two old disks on real processes. They waited. But to trust a disk that returns in place of an old one lost a commit:
a node can acknowledge one on the old disk without ever becoming current, while another of its partitions waits for an absent node. That was undone, so such a partition waits for the other
latest disk, or for `fleet forget` (`a_disk_that_returns_in_place_of_an_old_one_proves_nothing_and_then_all_replicas_agree`).
