# A node was `up`, and was elected, without the rows of a restore

**Found by.** An independent test.

**How it showed.** A node that was down during a large restore said `up` while it still copied the files. When the other two disks were lost, all was gone. As a new leader it served nothing until its copy had ended.

**Cause.** Catching up and elections looked only at logs (LOAD-3). After another restart nothing woke such a replica at all. If its siblings had no trees, it could never get its rows.

**Fix.** A voter has not caught up while it lacks the files, or may (FILES-4). The survey finds such entries, and their replicas wake the others. It leaves the lead to them, and hands over if only it could be elected (`yielding.rs`). A sibling without a tree writes files for it. A learner that is alive must have the files before they are loaded.

**Test.** `a_node_has_not_caught_up_while_it_lacks_the_files_of_an_entry`, `a_replica_that_lacks_its_files_leaves_the_lead_to_one_that_has_them`, `an_owner_without_a_tree_is_exported_by_writing_its_rows`.

**Cost.** Such a node is `up` later. A start reads the unapplied entries of replicas of under 1 MiB. Adopting files takes one more flush.
