# A consumer that read in batches freed no backlog

**Found by.** An independent test.

**How it showed.** It confirmed all but the last commit each time, and still lost its slot. `pg_replication_slot_advance` freed nothing either.

**Cause.** A checkpoint was made only at the end of a round, and a round goes to the present.

**Fix.** A connection first takes a round that ends at its starting position, and an advance one that ends at its goal.

**Test.** `a_slot_keeps_no_more_than_follows_a_position_that_lies_before_the_present`.

**Cost.** A connection that starts beyond its checkpoint reads the backlog up to twice more. What a batch has confirmed is freed when the next begins.
