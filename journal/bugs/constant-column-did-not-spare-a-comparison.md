# A subquery's constant did not keep its rows from being compared

**Found by.** `make compare`, seed 23.

**How it showed.** A barrier view compared texts whose collations conflict. A query wanted none of its rows, by a column that is a constant, and got 42P22. PostgreSQL gave no rows. Any subquery in `FROM` did the same.

**Cause.** The condition was tested only after the column had been computed for a row.

**Fix.** The planner tries a condition on the constants that a subquery computes. If it is false, nothing beneath is read.

**Test.** `tests/sql/own_orders.slt`, and that seed.

**Cost.** A statement that compares such a column with a parameter has a plan for each outcome.
