# A statement drew a lower value than that of a row which it had read

**Found by.** An independent test of clients' records.

**How it showed.** On a split database, `UPDATE doc SET version = nextval('s') WHERE id IN (...)` of seven rows took a committed version from 88 to 85. There was no fault and no `CACHE`. 021c5893 does it too.

**Cause.** From its fifth draw, a statement that is anchored away from the home takes values ahead. It kept them while it waited for a row, or merely read one, whose writer had drawn a later value.

**Fix.** Its next draw after a read, a scan or an advisory lock gives those values back. It then takes as many as it had used since the read before, so a load still draws once for each batch.
The check of a foreign key does not count, nor that of a key which the statement has just drawn or made.

An independent test of the first version found two ways round it: a session's advisory lock, and the check of a key that another had deleted. Both count now.

**Test.** `a_value_that_is_drawn_after_a_row_was_read_is_later_than_that_rows`, `a_value_that_is_drawn_after_a_key_was_found_free_is_later_than_its_deleters`.

**Cost.** Away from the home, a statement that looks a row up between its draws takes a round trip for each. Values that were stored out of order stay so.
