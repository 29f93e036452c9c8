# Collations and domains

**Problem.** Keys are compared as bytes everywhere: in the store, in locks and in layouts. A locale's order changes with its library, and a key that
no longer sorts where it lies is a lost row.

**Text keeps its bytes, and order is an expression.** The binder wraps what is sorted or compared by size in a function that gives its sort key. Only deterministic collations
exist, so equality, hashing, uniqueness and placement never depend on the library.

**An index on such text gets a hidden twin** on that expression, which the planner matches like any other. Putting sort keys in the index itself would have saved the second entry, but
an upgrade would then move primary keys between partitions. The twin is never unique, and records its version, so it can be thrown away and rebuilt.
The libraries are pinned, and a test holds a digest of sort keys, which fails if they change under the same version.

**A domain is a property of a column, a variable or a cast,** and values have the type beneath it. That covers schemas, at no cost to anything that handles values. A domain anywhere
else would lose its checks in silence, and is refused.
