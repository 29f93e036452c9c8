# A foreign key was checked in its parent's former storage

**Found by.** An independent test of functions and triggers.

**How it showed.** A trigger rewrote the parent's table and deleted the parent. The child was stored all the same.

**Cause.** The running statement kept the parent's storage as it was planned.

**Fix.** After a nested write it asks the catalog.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** None.
