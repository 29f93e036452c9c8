# A listener was cut off when its idle leader left memory

**Found by.** An independent test with a record of requests.

**How it showed.** On a node that was short of memory, a listener that sat in a block for a minute got 57P01.

**Cause.** Only its polls kept the leader in use, and it does not poll while a notification waits.

**Fix.** The hub keeps its leader in use.

**Test.** `a_listener_that_is_in_a_block_keeps_its_tenant_in_memory`.

**Cost.** None beyond what a listener that polls costs.
