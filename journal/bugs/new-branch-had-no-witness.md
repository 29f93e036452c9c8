# Machines that all restarted on snapshots were not held against the archive

**Found by.** Reading the limits that lose commits.

**How it showed.** The cluster served without commits that its archive had, in silence. Its next backup then passed for the latest.

**Cause.** A cluster none of whose nodes is where it last ran begins a new branch, whose archive is empty. Only that archive was asked, so that a test bed would not be stopped by its original's commits.

**Fix.** A replica is held against the last of its cluster's branches that has anything of its partition. [Nothing tells a test bed from such a cluster](../what-a-restore-can-know.md#test-beds), so its nodes are given `--test-bed`.

**Tests.** `machines_that_all_restart_on_snapshots_are_stopped_by_the_former_branch`, `a_test_bed_serves_though_its_original_has_gone_on`.

**Cost.** A test bed needs the option. After a new branch, a partition's first use on each node lists one more folder for each branch that has nothing of it.
