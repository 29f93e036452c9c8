# WITH queries that write ran in another order than PostgreSQL's

**Found by.** An independent test of the planner.

**How it showed.** A statement that read a DELETE's rows and then an INSERT's left no row, because the INSERT was written first and met the old one.

**Cause.** They ran in the order in which they were written.

**Fix.** If only the arms of a set operation mention them, they run in the order of their first mentions, and those that nothing reads come last, last first. PostgreSQL promises no order, and goes by
when each is first read, which a plan can make another.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** None.

**Attacked.** An independent test showed that going by mentions everywhere broke statements that had worked: a mention within another WITH query or a
subquery says nothing of when it is read. Those keep their written order.
