# WITH queries that write ran in another order than PostgreSQL's

**Found by.** An independent test of the planner.

**How it showed.** A statement that read a DELETE's rows and then an INSERT's left no row, because the INSERT was written first and met the old one.

**Cause.** They ran in the order in which they were written.

**Fix.** They run in the order of their first mentions, and those that nothing reads come last, last first. PostgreSQL promises no order, and goes by
when each is first read, which a plan can make another.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** None.
