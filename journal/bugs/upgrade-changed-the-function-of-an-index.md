# An upgrade changed the function of an index

**Found by.** An independent test of stored definitions.

**How it showed.** Between the roll and `fleet upgrade`, a unique index on `lower(a)` that 021c5893 had filled through the tenant's `lower(varchar)` missed rows and let a key in twice. No release had this.

**Cause.** A bare call in stored SQL came to mean the built-in function at once, but old indexes are distrusted only once format 8 is in force.

**Fix.** Until then, writers resolve an index's calls as the earlier release does, no query reads an index that an overload has taken over, and a change that would give an index other overloads gets 0A000. After it, such an index is built again with the built-in function (`bind/overloaded_index.rs`).

**Test.** `an_index_keeps_the_overload_that_filled_it_until_the_upgrade`, in the simulator.

**Cost.** Until the upgrade, queries do without such an index. Not measured.
