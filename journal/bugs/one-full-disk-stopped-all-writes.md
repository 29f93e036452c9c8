# One full disk of three stopped all writes

**Found by.** An independent test of disks.

**How it showed.** Another program filled one node's disk, and every database with a replica there got 53100 for as long as that lasted.

**Cause.** A leader held each write against every voter's disk. That is right when they fill alike, since they would all fail together.

A first fix was undone, because a tenant could then fill the smallest of three disks and end its node. It passed over a disk as soon as that was down to its reserve,
which any tenant can bring about. And the replica there went on taking small entries until the disk was exhausted.

**Fix.** A disk is passed over only once it has stayed half into its reserve, and each of the others has a second reserve to spare (DISK-8). Growth stops where the reserve begins,
so a database that outgrows one disk still gets 53100. In between, writes that do not grow go on. If the full node leads, it hands over first.

That node guards its own disk. Of all that a leader with plenty of room sends, entries and snapshots alike, it takes a sixty-fourth of the reserve, which lets a drop through. It takes no entry that would copy staged rows.
A small replica, and one that a majority needs, go on until three quarters of the reserve are used. One that is needed then takes a sixteenth more.

An independent test of the fix found that the node stayed `up` meanwhile, so a planned stop of another node stopped the database. It now notes what it sheds as a lag, and is not `up` until it has that.

**Test.** `one_full_disk_among_roomy_ones_stops_no_write_and_takes_little`, `a_disk_that_was_passed_over_is_not_filled_when_a_majority_needs_it`.

**Cost.** Commits have two copies meanwhile, and a replica that needs a snapshot erases its outdated copy, as on any disk that is short. If a second node fails before it has caught up, that database waits, with its reads, as if two nodes were down.
