# A statement drew a lower value than that of a row which it had read

**Found by.** An independent test of clients' records.

**How it showed.** On a split database, `UPDATE doc SET version = nextval('s') WHERE id IN (...)` of seven rows took a committed version from 88 to 85. There was no fault and no `CACHE`. 021c5893 does it too.

**Cause.** From its fifth draw, a statement that is anchored away from the home takes values ahead. It kept them while it waited for a row, or merely read one, whose writer had drawn a later value.

**Fix.** Its next draw after a read, a scan or an advisory lock gives those values back, and begins again with single ones. The checks of a new row's unique and foreign keys do not count, so a bulk insert still draws in bulk.

**Test.** `a_value_that_is_drawn_after_a_row_was_read_is_later_than_that_rows`.

**Cost.** Away from the home, a statement that looks a row up between its draws takes a round trip for each. One that scans takes about ten for each batch of rows. Values that were stored out of order stay so.
