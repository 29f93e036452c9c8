# A cascade deleted a child that had moved to another parent

**Found by.** An independent test of functions and triggers.

**How it showed.** One child's trigger gave its siblings to another parent, and the cascade deleted them all the same.

**Cause.** The children were listed once, and not asked again whose they are.

**Fix.** Each is asked when its turn comes. One that has moved gives 27000, as in PostgreSQL.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** None.
