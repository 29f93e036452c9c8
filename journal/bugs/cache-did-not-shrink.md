# The cache did not shrink for anything

**Found by.** A benchmark of 100,000 tenants.

**How it showed.** Their replicas took two fifths of a node of 1 GiB. With a full cache beside them, it would pass its memory.

**Cause.** The cache's size was fixed at the start. Only tenants' budgets gave way to the rest of the process, and only down to a tenth.

**Fix.** Once the budgets are at their least, the cache gives way too, in steps, down to an eighth. It grows back when there is room.

**Test.** `the_cache_gives_way_to_what_no_budget_counts_and_grows_back`, `a_cache_that_is_made_smaller_holds_less`. The benchmark was not run again.

**Cost.** Such a node reads more from its disk.
