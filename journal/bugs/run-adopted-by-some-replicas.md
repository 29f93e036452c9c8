# A split lost the rows of a run that only the next leader had adopted

**How it showed.** By reading, and then in a story, where a split handed over with 82 of 300 committed rows. The comparison before the handover did not see it, since the rows came after it.

**Cause.** A replica adopts a run if its store has no key of the index, and that is not the same on all replicas. One that crashes while it copies a run that empties an index finds the index
empty at the replay, and adopts the run with its deletes. The first guess was that this crash had to fall within the move. It need not: the deletes stay, so that replica copies the index's next
bulk load, however much later, while the others adopt it. During a move, a copy notes the keys, and an adoption notes the index as replaced. The mover asks once in a round which it was, and
then asks for keys batch by batch. After a failover the new leader had none, and said that those were all.

**Fix.** A leader that is asked for the keys of an index that it has noted as replaced answers with its notes and the keys of all of the index's rows (SHADOW-4). An index is adopted only when it is empty,
so whatever went before was noted, and a row of the run is either still there or was noted when it went. A discard is noted alike everywhere, so the mover never asks for its keys.

| other option | why not |
| --- | --- |
| Decide adoption by the count of rows, or at the leader | It changes what applying does, and replicas that differ already would go on differing |
| The mover surveys the round again in each batch | A round trip for each batch, and two surveys must be merged, or a shadow that the first had emptied would get only the second's keys |

**Test.** `a_move_misses_no_key_of_a_run_that_only_the_next_leader_adopted`, which deletes the row on one replica as the interrupted copy would have. `a_replay_adopts_a_run_that_has_emptied_its_index` shows the replay itself.

**Cost.** One more read for each index in a batch of keys. No record or message changes. A leader of an earlier build still has the fault.

**Attacked.** Not yet by anyone else. Replays of commits with several runs were read through, and give the same rows.
