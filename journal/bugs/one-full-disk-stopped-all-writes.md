# One full disk of three stopped all writes

**Found by.** An independent test of disks.

**How it showed.** Another program filled one node's disk, and every database with a replica there got 53100 for as long as that lasted.

**Cause.** A leader held each write against every voter's disk. That is right when they fill alike, since they would all fail together.

**Fix.** It passes over one full disk if each of the others has a second reserve to spare (DISK-8). The full node knows that too. It then sheds the
bulk writes of large replicas, and once it is exhausted all but a trickle, which lets a drop through. If it leads, it hands over first.

**Test.** `one_full_disk_among_roomy_ones_stops_no_write_and_takes_little`.

**Cost.** Commits have two copies meanwhile. If a second node fails before the disk has room, a database that is far behind there waits for one of the
two.
