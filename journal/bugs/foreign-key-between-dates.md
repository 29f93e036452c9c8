# A foreign key from a timestamp to a date was said to be impossible

**How it showed.** Every pair of 25 types was tried as a foreign key, here and on PostgreSQL 15. Three that PostgreSQL takes got 42804, "incompatible types": `timestamp` and `timestamptz` to `date`, and `timestamptz` to `timestamp`.

**Cause.** A child's value is cast to its parent's type, and these have no implicit cast. PostgreSQL compares them directly.

**Fix.** They get 0A000, as other rare forms do that Rookery lacks. Keys between arrays of unlike elements, which PostgreSQL refuses, are still taken.

**Test.** The end of `tests/sql/rookery/unsupported.slt`. Before the fix the same key got 42804.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15.18 the keys in the other direction, with inserts and cascading updates, keys between times, and changes of type under a key. All were alike, or got 0A000.
