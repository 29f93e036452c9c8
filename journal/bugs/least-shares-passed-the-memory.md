# Forty databases that notified at once took a node past its memory

**Found by.** `make siege`.

**How it showed.** Each notified 15 MB, and a node of 1,024 MiB took 1,029 and 1,031.

**Cause.** Every tenant could always hold a sixteenth of the budgets' capacity, so forty could hold it two and a half times. Only eviction stopped them, some milliseconds late. And nobody paid for notifications that waited in a hub for their commit.

**Fix.** If more than sixteen tenants hold over 1 MiB, the least share is an equal part (BUDGET-4). A transaction pays for the hub's copy until its commit is settled.

**Test.** `the_least_shares_of_many_tenants_add_up_to_no_more_than_the_capacity`, and the siege's `session.idle_listeners_of_many_tenants`.

**Cost.** On a node that many large tenants fill, one gets 53200 a little sooner, where it might have been evicted.
