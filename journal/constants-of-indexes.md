# Matching an index's constants with parameters

**The problem.** A partial index says `WHERE state = 'new'`, and an expression index `(data ->> 'key')`. Drivers bind those values, and the gateway
[lifts them](lifting-literals.md), so the planner saw `$1`, could not use the index, and scanned and locked the table. `EXPLAIN` was not lifted,
and showed the index. A policy that calls a function for its tenant scanned likewise.

**Options.**
1. Do not lift from statements on such tables. The gateway does not know the schema, and it does nothing for drivers.
2. Plan for each execution, as PostgreSQL's custom plans do. A queue's claim would then be mostly planning.
3. Let a proof ask *truths* of the parameters, such as `$1 = 'new'`, and keep a plan for each set of answers, as the simplifier already did.

The third was built (`sql/src/plan/implication.rs`). One answer can raise another question, so they are asked in rounds.
`EXPLAIN` is now lifted like its statement, and so shows the plan that runs.

A function in SQL that selects one expression is put in place of its call, but only in conditions, where that can gain an index (`sql/src/bind/inline.rs`).
