# Many small replicas filled the disk of a node that returned

**Found by.** An independent test of the operator's tools.

**How it showed.** A node with a disk of 300 MB caught up 24 databases of 13 MB. All its databases then got 53100, and neither `TRUNCATE` nor a
restart helped.

**Cause.** Only large replicas stopped catching up on a disk that was short. Nothing looked at the sum of the small ones.

**Fix.** They stop too, once they have together taken a quarter of the reserve. That leaves room to compact. An outdated replica that holds
the staged rows of a load is now erased for its snapshot too. Those are in no count of its size.

**Test.** `small_replicas_together_catch_up_only_so_far_on_a_disk_that_is_short`.

**Cost.** Such a node is not `up` until it has room.
