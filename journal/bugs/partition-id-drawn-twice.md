# A new database opened on another customer's rows

**How it showed.** A database was created while one replica of the directory was paused. Of the other two, one was put back to a copy
and one was lost and forgotten. The next `db create` drew the same id, and its owner read and changed the first database's tables.

**Cause.** Ids came from a sequence in the directory, so a directory that had lost commits drew them again. Only a salvage opened a new
range, though commits can be lost without one. And founding a partition that existed was no error: nothing in it said whose it was.

**Fix.** Two, so that it takes two mistakes.
- Each leader of a directory takes blocks of 256 ids at random, and records a block before it uses it (`control/src/directory/ids.rs`).
  What is on record is never taken again, and what was lost is with a chance of one in 2^31 a block. Only the leader that a cluster is founded
  with counts from one. A partition whose block is not on record is not erased as an orphan.
- A partition is bound to its tenant's *nonce* as it is created (`transaction/src/tenancy.rs`). The id would not do, since a tenant has the id of its home.
  Binding fails if the partition is another's or has held rows, and the creation then draws another id. Every transaction of a tenant
  states the nonce, at its anchor and at each other partition. Partitions of format 1 stay unbound, and their ids are never drawn again.

**Test.** `a_directory_that_has_lost_its_last_commits_draws_no_id_again` and `a_partition_refuses_a_stranger_that_has_its_tenants_id`.

**Cost.** One more commit for each new partition, and one for each block; eight more bytes in each request. Not measured. After the
directory's first change of leader, ids have 12 or 13 digits, and a larger one is not a later one. Format 2: a row in index 13 of each partition, and one for each block in the directory.

**Attacked.** An independent review read where the nonce comes from (creations, new passwords, splits, restores, passages), and searched for code that orders by id. In the simulator, splits and passages went on across a salvage
of the directory. Databases of 371472b were only read about. It found that `db show` listed partitions by id, so that the home need no longer be first. They are now listed by age
(`the_home_is_shown_first_whatever_ids_the_other_partitions_have`). And a block that is on record did not keep a lost database from being erased: see [mirror-outlives-a-loss.md](mirror-outlives-a-loss.md).
