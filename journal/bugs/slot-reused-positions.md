# A subscriber skipped new commits after the database had lost others

**Found by.** An independent test.

**How it showed.** After `fleet forget --accept-loss`, a subscriber lacked 50 of 100 later commits, and its slot was `reserved`. Old disks did the same.

**Cause.** A position counts bytes, and the count went back with the log. The consumer resumed at its own, which now stood for other commits.

**Fix.** A salvage loses every slot. For old disks, the home records how far a slot has sent before it sends, and refuses a position beyond that in a later term (SENT-1 to 4).
[The design](../what-a-running-fleet-believes.md#positions-that-are-given-twice) has the alternatives.

**Test.** `a_slot_is_lost_when_its_database_goes_on_from_one_replica`, `a_consumer_that_is_ahead_of_old_disks_is_refused_and_one_that_skips_ahead_is_not`.

**Cost.** One request and one small commit at the home for each round that has changes. Old disks are noticed only from format 15.
