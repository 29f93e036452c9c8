# A forgotten majority took the survivor's term, and its log won

**Found by.** The simulator, on seed 5 of `a_purge_at_forgotten_nodes_spares_a_database_of_which_they_have_every_replica`.

**How it showed.** Nodes were forgotten while they were only cut off, and the survivor went on alone. When the cut healed, their leader led again, in a term above the survivor's.
The survivor stepped down and set its replica aside, with all that had been committed since `fleet forget`. That was the directory's partition, and any other has the same code.
Two tries on real processes, with 47 databases in all, did not show it.

**Cause.** The survivor answered a heartbeat of theirs with its own term, as Raft does. Their leader took that term, and its follower elected it in the next. One entry in that term made their log the later one.
A recall was guarded against that (P14). A Raft message was not, and usually loses the race with the new list of members.

**Fix.** A replica drops a message whose term has leapt, and asks its sender for a report. It takes such a term only if the list in that report leaves it in place (P16).
The guard is at the forgotten nodes, so those of an earlier release still lack it.

**Test.** `a_replica_takes_a_term_from_after_a_leap_only_if_the_senders_list_leaves_it_in_place`. The story `a_forgotten_majority_that_returns_at_work_undoes_no_commit_of_the_survivor` tries for the race on three nodes, and passes without the fix too.

**Cost.** After a leap, a replica takes part one round trip and one repeated message later.
