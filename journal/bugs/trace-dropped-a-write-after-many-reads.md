# A table that every transaction wrote was copied everywhere

**How it showed.** Each transaction read 50 products and updated one. None was predicted to cross, and all did.

**Cause.** A trace kept the first 48 touches of an index, and 384 of a transaction, whatever they were.

**Fix.** The 48 are counted for each act, and the first of each act on each index is kept even beyond the 384.

**Test.** `a_write_is_seen_however_many_reads_came_before_it`.

**Left.** A transaction of over 2,048 calls is still taken for a bulk job, and not traced.
