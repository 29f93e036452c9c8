# A reader that gave way missed that a unique key had passed to another row

**How it showed.** A transaction asked which card was the default one, and another made a different card the default. The first then charged the old card and committed. No fault or move was needed.

**Cause.** A scan locked only the existence of an index's entries. That keeps writers out, since an entry is never updated. But a reader that gave way compares just the columns that its locks name, and an entry of a unique index
has its row's key in a cell. So one that was deleted and inserted for another row passed for unchanged.

**Fix.** A scan's lock on an entry names that cell (GIVE-WAY-3). The probe of `ON CONFLICT` used to write-lock the same column, and now takes one that no entry has, so that it still keeps no query waiting.
The other reads that lock only existence either use no cell, or are made by a transaction that writes and so keeps its locks.

**Test.** `a_reader_that_gave_way_notices_that_a_unique_key_has_passed_to_another_row`, whole and split. The simulator's `Ambush` now also passes a unique key between two reads, and `pointer_is_not_read` is a planted bug.

**Cost.** None that is known; not measured.

**Attacked.** An independent review crossed 26 reads with 14 changes, on a whole database and under three layouts: partial, composite, deferrable and expression keys, cascades, large values, 130 columns and `ctid`.
Every reader whose answer had changed got 40001 when it went on to write. Upserts on a secondary unique key lost no increment during splits.
