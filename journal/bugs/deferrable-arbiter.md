# ON CONFLICT DO NOTHING met a deferrable key at another point than PostgreSQL

**How it showed.** Seed 770195 of `make compare`: an insert was accepted that PostgreSQL refuses with 55000.

**Cause.** PostgreSQL tries the unique indexes by age, and fails when a row gets as far as a deferrable one. Here the primary key
came first, and an index kept its age when its column's type changed.

**Fix.** The arbiters are those that are older than the first deferrable one. ALTER COLUMN TYPE makes a column's indexes the
youngest.

**Test.** `tests/sql/deferrable_arbiters.slt`.

**Cost.** None.

**Attacked.** An independent review compared some fifty statements with PostgreSQL, whole and split: named and inferred arbiters, a deferrable primary key, twin indexes, `LIKE`, `REINDEX`, `TRUNCATE` and changes of type. None differed.
