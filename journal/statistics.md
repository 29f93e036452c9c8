# What the planner knows of values

**The problem.** Joins were ordered by the sizes of tables alone. Every equality was taken to keep one
row in a hundred, so `country = $1` looked as telling as `email = $1`, and which table came first was
decided by how the query was written.

**Options.**
1. *Sketches kept up by writers.* Exact enough, but on the commit path, and paid by tenants that never join.
2. *A background ANALYZE that stores its results.* It needs a timer for each tenant (R8), and a write.
3. *Learning from runs.* Free, but the first run is blind, and a plan that was never tried stays unknown.
4. *A sample, taken when a join is first planned,* and kept in the leader's memory with the plans.

The fourth was built; the others were only reasoned about. It reads at most 512 rows of a table, with no
lock, and again when the table has doubled or halved.

**Sampling an ordered store.** There is no way to ask for a random row. The first 512 are all of one
warehouse. Keys drawn evenly between the first and the last all land on the first district of some
warehouse. So a key is found by descent: at the first byte in which the range's ends differ, choose
a value, and repeat within it. Sixteen runs of 32 neighbours start at such keys.

Neighbours are alike, so counting distinct values is far out: the lines of 96 orders would say that there
are about 96 orders. What is measured is how often two rows agree, within runs and between them. For a
value that outlasts its run but is in no other, only bounds are known, and their geometric mean is used.

**It does not choose the index.** Plans are generic, and the sample knows the usual value, while an index
on `status` is there for the rare one. A full scan would also lock the whole table. So the sample orders
joins and decides between hashing and looking up, and nothing else. There are no histograms, since a
plan does not know its parameters.

That proved wrong, and so did the descent: see [Choosing an index from the data](index-choice.md).
