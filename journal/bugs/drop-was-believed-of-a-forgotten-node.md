# A forgotten replica of a dropped partition was erased on the word of another forgotten node

**How it showed.** By reading, and then in the simulator. Two nodes hold a commit and are forgotten. The third goes on without it, the partition is dropped, and the third falls silent. The two return,
ask each other, and both erase the last copies of that commit, with no file and no alert.

**Cause.** Any list of members that another node knew was taken for the last. And only a node whose own disk had been barred asked at all, so one that shared the lost log without having been forgotten did not.

**Fix.** ASIDE-5 in `multiraft/src/host/aside.rs`. A replica asks its cell if any of its members was ever forgotten. Unless an answer shows a leap, it then waits while any node is silent. If all answer, but a voter of the last list is gone and
no voter is left that was never barred, a disk that was forgotten assumes a leap, and sets its replica aside. A peer's news of a drop does not end such a replica if that peer's list is the earlier.

**Test.** `a_forgotten_replica_of_a_dropped_partition_outlasts_the_silence_of_its_last_holder`, `a_replica_of_a_dropped_partition_is_erased_without_a_file_only_on_the_word_of_a_witness`,
`a_forgotten_replica_is_not_erased_on_the_word_of_a_node_that_knows_less`.

**Cost.** While a node of the cell is down and not forgotten, a dropped partition keeps its room if one of its members was once forgotten. A replica that is still recalling then keeps its node from being `up`. A file may be set aside
needlessly. No format changes. Not measured.

**Attacked.** An independent review read the rule, and ran real processes: two holders of a commit were killed, or only frozen, and forgotten. The third went on, dropped the database and restarted. The two returned one at a time.
Both set the row aside, and all nodes came `up`. A silent last holder was left to the story above. 400 fresh seeds of `churn` passed, and every row of `scripts/mix-disks`.
