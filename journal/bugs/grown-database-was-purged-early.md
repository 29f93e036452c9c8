# A dropped database that had just been resized was purged early

**Cause.** Only a database that had existed for less than a day may be purged early. Its age was worked out from the bill, as its hours of size or rate divided by
its last size or rate. So one of three days that had been given five times both counted as 14 hours old. No release had this.

**Fix.** The directory records when it creates a database. One with no such row, from an earlier release or another cell, counts as old.

**Test.** `a_database_that_is_days_old_is_not_purged_early_though_it_has_just_grown`.
