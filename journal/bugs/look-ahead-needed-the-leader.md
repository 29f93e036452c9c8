# A reader that was expected to write failed at its former leader

**How it showed.** By reading, and then on real processes at the first try. In a split database, thirty transactions read two rows in one query, in no fixed order, and wrote them. The next ran its first statement, the leaders moved, and that query got 40001.

**Cause.** Such a query is first run without locks, so that its update locks can be taken in order. A read without locks waits for the commits that have been answered and not yet applied, which only a leader can do. It did so even in a snapshot.

**Fix.** A read of a snapshot does not wait. No commit can change what it sees.

**Test.** `a_reader_that_is_expected_to_write_looks_ahead_at_former_leaders`.

**Cost.** None.

**Attacked.** An independent review read it: such a read takes the kept view whether or not it waits, and is confirmed as before. In [its runs](reader-lost-with-a-later-leadership.md), readers and writers shared a query of two rows in no fixed order, and no sum or transfer was wrong.
