# A test bed made its original's disks look old

**How it showed.** On real processes. A test bed ran beside a cluster, on copies of its disks and on the same machines. At its next restart the cluster waited for `fleet forget`.

**Cause.** A machine keeps one stamp for each node. The copy took that file over and went ahead of the original, whose disk was then behind it (RUN-6).

**Fix.** A run that takes the file of one that still runs leaves it under a second name, where the original goes on writing it (`node/src/proof.rs`). That name is removed once the copy is in its original's company, since it is then a successor.
A disk that agrees with such a file is not proved, but nor is it old: it starts as after a power cut. A file for each directory would have been simpler, but would prove a directory that a successor has left behind.

**Test.** `a_test_bed_leaves_its_original_unproved_and_a_successor_leaves_it_old`, and `a_cluster_needs_no_command_after_a_test_bed_has_run_beside_it` on real processes.

**Cost.** If the copies are meant to replace a cluster that still runs, at other addresses of the same machines, nothing warns any more of going back to the old directories. That was always so on other machines.
An original that was stopped when its copy started still waits, and must: it looks just like the directories that a cluster has left behind. So does one that has itself moved to new addresses. Not measured.

**Attacked.** An independent review broke it on real processes: [the directories of a frozen cluster that its copies had replaced were no longer old](bug-frozen-original-passed-for-current.md). The original must now show that it has run beside its copy,
and the test on real processes waits for that. By reading, a successor that meets its original's peers leaves the former directory old. That test had lost its script's limit of 15 s, which
`a_cluster_whose_disks_are_all_unproved_serves_soon_and_without_a_command` now keeps in the simulator.
