# Two scans of a split table each got some of the update locks

**How it showed.** `no_checkout_fails_in_a_new_database_that_is_split` failed under 13 of 151 other sets of seeds: of two checkouts that read
`max(number)` and add the next, one got 40001.

**Cause.** A read of several partitions asked them all at once, and each gave its update lock to whichever came first. Two that each had some
were in a deadlock. That is ended by letting one go on without, so both read the same maximum.

**Fix.** A read that takes update locks asks the partitions one after another, in order of id, as one that takes write locks always did
(`Party::attempt_in_order`). That holds for scans, aggregates, locked ranges and keys that are absent.

**Test.** `those_that_search_every_partition_and_then_add_a_row_take_turns`.

**Cost.** Such a read takes a round trip for each partition instead of one for all. Other reads are as they were. Not measured.

**Attacked.** An independent review had six clients read a maximum and add the next, on three partitions and real processes. None of 2,015 transactions failed before a leader was killed, and no number was lost or doubled after.
