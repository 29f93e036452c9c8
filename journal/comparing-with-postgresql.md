# Comparing with PostgreSQL

**The problem.** The SQL scripts hold what their authors thought of, and until now they ran only on
whole tenants. A split tenant runs the same plans over a different `kv::Transaction`, with its own
queues, caches and pushed-down work, and nothing compared the two on anything but a few stories.

**What was built.** Two things, since they find different bugs.
- Every script runs twice more: split by hash, and under a random layout that is drawn again whenever
  the script has created tables. The layout comes from the tenant's own catalog, so no script names one.
- `rookery-bench compare` writes a random script against PostgreSQL, and replays it on a whole tenant,
  a split one, and one that is moved from layout to layout without a pause.

**Choices.**
- *The generator keeps no model.* It reads the schema back from PostgreSQL after each change. A model
  would have had to know which `ALTER` fails and what `ROLLBACK TO` restores, which is what is under test.
- *Write first, then replay,* and not in lockstep. A transaction that meets a move gets 40001 and must be
  repeated, which a recorded script allows and a live reference does not.
- *One right answer, by construction.* Forgiving differences afterwards would forgive bugs too. So no
  expression can fail, every `LIMIT` and row-based window has a total order, and nothing tells 1.0
  from 1.00. Two things are still forgiven, both for a write of several rows: which of its violations
  is reported, and whether it takes a unique key just before or after another row gives it up.
- *Values are drawn from few,* mostly eight, so that joins match, keys collide and cascades run.
- SQLsmith and SQLancer were not used. The first checks no answers. The second compares a database
  with itself, needs a JVM, and knows nothing of layouts.

**What it found** is in [bugs/early.md](bugs/early.md). The first run differed on 24 of 30 seeds, all from one bug
that committed undone writes. I had expected wrong rows from the planner, from outer joins and
correlated subqueries above all. There were none. Every bug was at a seam: between a savepoint and a
commit, or between a commit's acknowledgement and its application.

**What it cannot see.** It has one session, so no concurrency. It replaces each drawn id at once, since
a repeated transaction draws other numbers. It does not shrink a failing script, but saves it with its layouts.
It also found that PostgreSQL 15 cannot retype an array column under a foreign key (XX000).

**Left open.** Seed 2033 gave up after a minute on a split tenant, on a heavily loaded machine. It deletes
1,649 of 5,000 rows that refer to their own table without an index, so each deletion reads the whole table
from four partitions. PostgreSQL reads as many rows, in 0.6 s. Checking a statement's deleted keys in
one pass would mend it.

## Where PostgreSQL 15.18 is the one that errs
At f7406d8, 2,000 seeds from 3300000 gave 2,874,004 equal answers and six differences. One was [a statement without an answer](bugs/early.md#still-open). The others are these. Rookery does not copy them, and the generator still makes them.
- `SELECT DISTINCT b ... WHERE a = b GROUP BY ROLLUP (a, b)` gives one row twice (seed 3300337; 2200213 is of the same kind). With `WHERE a = 1 GROUP BY CUBE (a)` it does not sort by `a` (3301991).
- A correlated subquery that compares a `row_number()` with an outer column misses rows, which it finds if both sides are cast to text (3301064).
- `ROLLBACK TO` does not undo a `SET CONSTRAINTS` that ran under a later savepoint, once that one was released. It does if there was no later one (3301153; by its statements, 3301578 too).
