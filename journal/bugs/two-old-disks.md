# Two old disks served without a commit, and replicas then differed for good

**How it showed.** Two nodes came back on copies beside one that lagged, and served. When a sound disk was put back, its log seemed to match, and the answer
depended on who led.

**Cause.** A copy was distrusted only beside an empty disk. And terms leapt only past a forgotten voter, so the two histories used the same ones.

**Fix.** Old disks that make a majority wait (P13), whether their files, their machines or a peer show it. If an operator accepts them, the terms leap. See
[going-on-by-proof.md](../going-on-by-proof.md), which also has the case that leaves no trace.

A directory that has leapt looks for what it lost in the mirrors, as after a salvage.

**Test.** `model_of_two_disks_that_are_seen_to_be_old`, `model_of_two_snapshots_that_a_peer_has_seen_overtaken`,
`two_old_disks_wait_for_a_person_who_is_told_which_databases_may_lose_commits`.

**Cost.** A cluster that is started on copies of its disks waits for `fleet forget` of two nodes, unless its machines prove the copies current.

**Attacked.** An independent review broke it on real processes [in two ways](trace-of-an-old-disk-was-not-used.md), both now fixed.

**The first script was wrong, and so was its first replacement.** A second reader checked both. The script that showed the differing replicas asserts, before it compares anything, that all nodes are `up` once
one sound disk is back beside an old one, with no command. Nothing promises that. The sound disk's node has run on the old one meanwhile, and [may have acknowledged commits there](trace-of-an-old-disk-was-not-used.md),
so the partition waits (P13), and the script cannot tell. It took it for granted that the old disks serve, which is the bug.

But `a_disk_that_returns_in_place_of_an_old_one_proves_nothing_and_then_all_replicas_agree` was not as strict. It never let two histories arise, and its one row was on every copy, so it passed
without the leap. Now it has the script's faults: a commit in a term that the third node never sees, which must be there at each leader in turn. And
`a_disk_that_returns_after_two_old_ones_were_accepted_takes_up_their_history` lets the old disks commit, brings the sound one back, and demands one history at each leader. Without the leap it reads `1 3 4`, `1 2 4` and
`1 3 4`, as the script did. The two are stricter than the script, which accepted any answer that all leaders gave.

The wait could be spared only if the machine knew that the run in between had promised nothing. It would have to keep the proof until a replica first ends its recall, and beside it the run's number and the peers' runs
that it has vouched for (RUN-1, RUN-2). That was not built: it would buy one command less, in a rare case.

**The replacements are as strict.** Another reader, who wrote neither, compared them with the script and with the former test. They have the script's faults in its order, and demand exact rows at each of three leaders, where it demanded only equal ones.
With the leap past old disks taken out, the second test read `1 3 4`, `1 2 4` and `1 3 4`. The first passes then too, so it is evidence for the wait and for the returning disk's commit, and not for the leap. It keeps every assertion and limit of its former self.
Its copies are now taken after the last write that node 2 sees, so no peer gives them away, which is the harder case. The autopilot is off, as in the script. The one assertion of the script that neither has is that all are `up` with no command: the first demands the wait in its place.

`cells_find_each_other_by_their_seeds_when_every_node_has_a_new_address`, whose steps were moved at the same time, starts each node at the same place with the same seeds as before, and asserts the same.
