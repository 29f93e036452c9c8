# A statement of 548 bytes took all of a node's memory in the parser

**How it showed.** `UPDATE t SET (a, a, ...) = (source)`, nested nine deep, grew a node by over 1 GB a second. Nothing could stop it, and no table was needed.

**Cause.** The grammar gives each column a pointer to the one source, and the C library writes the tree out once for each pointer. The guard and the budget went by the length of the text.

**Fix.** The guard counts each token and byte as often as the tree will have it (`Assignments` in `syntax/src/guard.rs`), before the parser runs. That count is held against the limits, reserved
from the budget, and is the statement's weight in the cache. We know of no other rule of the grammar that shares a node. Every text reaches the parser through this guard.

**Test.** `a_source_that_is_assigned_to_many_columns_counts_once_for_each`, with `UPDATE`, `ON CONFLICT` and `MERGE`, wide, nested, and with a long string.

**Cost.** One list of over about 700 columns (400 if each source is qualified) now gets 54001. It took hundreds of megabytes before. `SET a = ..., b = ...` has no such limit.

**Attacked.** An independent review read the guard, and found no text that it counts too low. It nested nine other forms that the binder repeats, 30 deep: each was
answered, refused with 54001, or stopped by its timeout. It confirmed the cost: an upsert of 450 columns in one list worked before, in 2.6 s, and now gets 54001.
