# A test bed on copied disks removed its original's backups

**How it showed.** A cluster was started on copies of another's disks, at other addresses. It inherited the schedule, wrote into the original's series, and its `--keep`
removed the original's backups. A restore at the original then gave the test bed's rows.

**Cause.** A series was named by the cluster's number and the tenant, and both are copied with the disks.

**Fix.** Each node has a *site*: its machine's boot, its address, and the device and inodes of its files. A directory records the sites of its cell, and checks them before
anything is written to the place for backups (`control/src/directory/branches.rs`). If no node is at a recorded site, the fleet begins a new *branch* of every series
(BRANCH-1 to 3 in `backup/src/branch.rs`). It reads the earlier branches, so a recovery finds its backups, also those that are later than its disks. It removes from them only after
`fleet backups --adopt`. Nothing on the disks has to show that they are copies, so a snapshot of a volume at the same address is caught too.

`fleet forget` would not have done as the signal: copies of stopped nodes often need none. Nor would a counter in the place itself, since a copy that writes first sees nothing there.

**Test.** `a_test_bed_neither_removes_its_originals_backups_nor_stands_in_for_them`, and
`a_cluster_whose_nodes_all_run_elsewhere_finds_its_backups_and_removes_none_until_it_adopts_them`, whose disks show nothing.

**Cost.** A reboot of all of a cell's machines at once, or of a cluster of one, looks the same. Every database is then copied once more, and up to `--keep` backups of each stay until they
are adopted. Until then another cluster must name the backup that it restores, and a later cell waits for the root before it backs up. One question to each node whenever a node comes or goes; not measured.
Formats: `Change::Branches`, `Single::Sites`, a branch in backups' names, and the files `.adopted`.

**Not covered.** A clone of the running machines, memory and all, has the same sites, and every other bit too. Whichever of the two next writes to the place finds it as the original left it. The original must then remove what `--keep` no longer
allows, so the clone does as well. Only the one that writes second could notice the other, which is not built. That is among the README's known issues, with [a proof](../going-on-by-proof.md#a-clone-of-running-machines). Disks of formats 1 and 2 have no record of sites, and [always begin a branch](copy-of-early-disks-shared-backups.md).

**Attacked.** An independent review checked `--keep`, and restores by name and by folder, on real processes: after all nodes were killed, each disk was copied or wiped in turn, each zone of two cells was wiped,
splits and merges, moves between cells, and upgrades from 371472b and a753656. None began a branch, and a later cell still backed up while the root was down. But a restore straight after a recovery [gave an older backup](restore-outran-the-branch.md).
A later review ran the upgrades again, which [now do begin a branch](copy-of-early-disks-shared-backups.md).
