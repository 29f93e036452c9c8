# SKIP LOCKED gave rows that had changed since it picked them

**How it showed.** With `WHERE visible_at <= clock_timestamp()`, one job in ten went to two workers. A LEFT JOIN paired a row's
new values with its old partner.

**Cause.** Rows are picked without locks. Once one was locked, its conditions were tested again, but not the volatile ones, nor
the ON of a left join, nor its place in the order.

**Fix.** Nothing is tested again. If any column by which the row was picked, joined or sorted has changed, then another
transaction has claimed the row during the statement, and it is skipped. A row that moves within an index is given once.

**Test.** `tests/sql/rookery/skip_locked.slt`.

**Cost.** A row that has just changed and still matches is left for the next search. Not measured.

**Attacked.** An independent review compared 46 shapes of query with PostgreSQL, on a whole database and under four layouts: joins, LATERAL, views, WITH, offsets, and later writes and DDL in the same transaction. The rows agreed.
Queues of two shapes gave no job twice and lost none, through splits, merges and moves of leaders.
