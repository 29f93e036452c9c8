# A restore straight after a recovery gave an older backup

**How it showed.** A cluster had moved, and had backed up on a new branch. It was then recovered from snapshots from before the move, and `db restore --from shop` was repeated until it was answered.
In three runs of three it gave the rows of the older branch. A second later the same command was refused, as it should be.

**Cause.** The directory looks at its nodes' sites twice a second, and before a backup. Until then the cluster took the branch of its snapshots for its own, and the later one for a test bed's.

**Fix.** A restore first has the root check the sites.

**Test.** `a_cluster_that_was_just_recovered_does_not_pass_over_a_later_branch`.

**Cost.** One more request to the root for a restore, which needed the root already; not measured. Just after a node has frozen, a restore waits until its link is given up.

**Attacked.** An independent review moved three real nodes, backed up, and recovered them three times from copies from before the move. It repeated `db restore` from the start, at a different node each time. Each time it was told that the latest cannot be told, and never got the older rows.
With each node frozen in turn, a restore took under 2 s. It did not try several cells.
