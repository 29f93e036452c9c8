# A pass over a large table went by the former catalog

**Found by.** An independent test.

**How it showed.** With 2,000 rows or more, `DETACH` left orphans under a valid key. A rewrite kept an enum's former label, or a dropped field, so that each later field gave its neighbour's value.

**Cause.** Beside writers, the jobs run before the edited catalog is saved. Their writer was from the edited one, and their context showed the former.

**Fix.** Each job and replay is shown the edited catalog, which is asserted (ONLINE-9). The SQL scripts also run with every table counted as large.

**Test.** `tests/sql/edited_catalog.slt`, and `scripts::on_tables_that_count_as_large`.

**Cost.** One more copy of the catalog for each such change.
