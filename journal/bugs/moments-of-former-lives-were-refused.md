# Moments around a branch, a rewind or a lost cluster were refused

**Found by.** An independent test of backups.

**How it showed.** The moments between an idle database's last commit and the first backup after a new branch or a `fleet restore` were called a gap.
Those before its last rewind or branch needed an address once the cluster was lost, or the database dropped.

**Cause.** A moment needed a cut at or after it, which an archive that has ended cannot get. Only a live record knew a database's earlier states.

**Fix.** Such a moment is served by the end of the one archive or the first backup of the next, where timestamps or the next archive's log show that
nothing came between. Nothing can show that of a lost cluster, whose archive looks the same if it was idle and if its place was away. A first fix
served those moments too, and an independent test got an old state. They are refused, with the last commit's moment, unless [they are attested](idle-moments-of-a-lost-cluster-were-refused.md). The archived directory names the
earlier states and branches, and a dropped record is asked too.

**Test.** `an_idle_moment_before_a_branch_is_no_gap`, `the_moments_before_a_rewind_and_a_branch_outlast_a_drop_and_the_loss_of_the_cluster`.

**Cost.** None.
