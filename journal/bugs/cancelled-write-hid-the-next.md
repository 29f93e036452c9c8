# A write that a trigger cancelled hid the next write of its row

**Found by.** An independent test of functions and triggers.

**How it showed.** `UPDATE ... FROM` with three versions of a row stored none, since a trigger refused the first.

**Cause.** A row counted as changed before its BEFORE trigger had run.

**Fix.** It counts once it is written.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** None.
