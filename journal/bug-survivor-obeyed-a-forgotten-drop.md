# A replica that went on alone was erased on the word of the nodes that it had left

**How it showed.** On real processes, in [an attack on another change](bug-salvage-forgot-a-drop.md). Two nodes of three were cut off and forgotten, and the third went on alone and committed. The two took a `db drop` by themselves.
When all met, the third erased its replica and set nothing aside, in 2 runs of 32. The database was still listed, and answered "has been dropped".

**Cause.** A replica did not believe a tombstone with an earlier list of members if one of its own members had ever been forgotten (ASIDE-5). But after a salvage its list has only itself.
So it believed a tombstone that came in the moment between a forgotten node's return and that node's invitation as a learner.

**Fix.** A replica whose list is from after a leap believes no tombstone from before that (`hear_of_drop` in `partition/src/host/aside.rs`). If the partition really was dropped, the directory or a later tombstone says so.

**Left open.** The two keep their tombstones, so the database gets no replica on them again ([test](../tests/known-issues/replicas/drop_by_a_forgotten_majority_leaves_one_replica.py)).
To let a later list revive a dropped replica would change a rule that every drop relies on, and was not tried.

**Test.** `a_replica_that_went_on_alone_is_not_erased_on_the_word_of_those_that_it_left`.

**Cost.** After a salvage, a dropped replica may stay until its node next asks the directory. No format or protocol changes.
