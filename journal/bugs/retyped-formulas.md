# ALTER COLUMN TYPE changed what indexes, checks and defaults meant

**How it showed.** After `timestamp` became `timestamptz`, a unique index on `at::date` depended on each session's time zone, and let duplicates in. `boolean DEFAULT 'f'`, made `text`, gave `f` and not `false`.

**Cause.** Formulas are kept as text, and were simply bound again beside the new type. Their literals took new types, and nothing asked whether an index was still immutable.

**Fix.** As in PostgreSQL, each formula that is affected is spelled with the types that it had, and then passes every check that a new one does (`ddl/retype.rs`).
`ON CONFLICT` and the planner still know a predicate that was respelled so.
An index that an earlier build left in that state [must be dropped](index-depends-on-the-time-zone.md).

**Test.** `tests/sql/retyping.slt`.

**Cost.** Some changes that PostgreSQL refuses are now refused too, such as `text DEFAULT '7'` to `integer`.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, defaults of nine types, checks with IN and enums, and indexes that would
come to depend on the time zone. No difference.
