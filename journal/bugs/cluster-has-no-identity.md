# Another cluster with the same secret erased databases

**How it showed.** A disk of an earlier cluster was mounted by mistake, and its tombstones erased a new database on all nodes. A second `init` on three
empty disks took in the other three nodes, which erased what the new directory did not list.

**Cause.** A cluster had no identity but its secret, and each drew the same partition ids.

**Fix.** An id that is drawn at `init`, kept on every disk, and compared on every link. See [cluster-identity.md](../cluster-identity.md), also for blank nodes and clusters of format 1.

**Test.** `a_disk_of_an_earlier_cluster_with_the_same_secret_is_refused_and_erases_nothing`, `blank_nodes_join_the_first_cluster_that_they_meet_and_then_no_other`,
`a_disk_of_the_first_format_is_kin_only_to_those_that_knew_the_same_nodes`.

**Cost.** Format 2: the file `cluster`, and the id in each hello. A node on another cluster's disk is away, rather than replaced, until somebody acts.
One that has lost the file does not start until it is given another node's. Speed was not measured; only handshakes do more.

**Attacked.** An independent review made two clusters of format 1 with one secret, and upgraded one with a disk of the other in it. That disk was refused. A blank node that met
it first joined it, and was refused too. With their own disks back the nodes had their row. A blank disk joined the second cell of an upgraded fleet.
