# Small inserts into many tables took a node past its memory, for good

**How it showed.** A schema of 3 MB with 4,800 tables, each with a short `CHECK` that binds to 300 kB. One insert into each took a node of 1 GiB past 1.6 GiB, and a neighbour was refused.

**Cause.** A leader kept each table's bound checks and defaults for as long as the schema stood. They were charged to transactions that had ended, and so could not be evicted.

**Fix.** That cache has a named bound, and gives way when the tenant's memory is tight, as its plans do (`Generation::writer` in `sql/src/cache.rs`).

**Test.** `the_checks_that_a_leader_has_bound_give_way_when_memory_is_tight`.

**Cost.** A tenant that is short of memory binds its checks again. Not measured.

**Attacked.** An independent review only read this fix.
