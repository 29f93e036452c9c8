# Two old disks served without a commit, and replicas then differed for good

**How it showed.** Two nodes came back on copies beside one that lagged, and served. When a sound disk was put back, its log seemed to match, and the answer
depended on who led.

**Cause.** A copy was distrusted only beside an empty disk. And terms leapt only past a forgotten voter, so the two histories used the same ones.

**Fix.** Old disks that make a majority wait (P13), whether their files, their machines or a peer show it. If an operator accepts them, the terms leap. See
[going-on-by-proof.md](going-on-by-proof.md), which also has the case that leaves no trace.

A directory that has leapt looks for what it lost in the mirrors, as after a salvage.

**Test.** `model_of_two_disks_that_are_seen_to_be_old`, `model_of_two_snapshots_that_a_peer_has_seen_overtaken`,
`two_old_disks_wait_for_a_person_who_is_told_which_databases_may_lose_commits`.

**Cost.** A cluster that is started on copies of its disks waits for `fleet forget` of two nodes, unless its machines prove the copies current.

**Attacked.** An independent review broke it on real processes [in two ways](bug-trace-of-an-old-disk-was-not-used.md), both now fixed.
