# After a write, a cursor gave the `currval` of another row

**How it showed.** A cursor for `SELECT currval('s') FROM t WHERE nextval('s') > 0` gave the last row's number in every row, if its
transaction wrote before the FETCH. So, with an earlier number, did a `currval` in a subquery beside a `nextval`. It came with the [fix for
cursors' effects](portals-and-later-writes.md).

**Cause.** The plain outputs of the select list waited for their fetch, while the rest of the query was run ahead. That changed the order of
calls that depend on each other.

**Fix.** An output that uses a sequence waits only if nothing volatile is run ahead.

**Test.** The end of the story `tests/protocol/portals`.

**Cost.** In a cursor that has something volatile elsewhere, or locks its rows, `nextval` comes early again, and `setval` after a write gets
0A000.

**Attacked.** An independent review compared fourteen cursors with PostgreSQL, whole and split: sequences in subqueries, sorts, unions and set-returning outputs, and `WITH HOLD`. One still gave the last
number in every row: that whose `nextval` was in a `WITH` query, since reading kept rows did not count as volatile. That is fixed, and in the story. Cursors with settings or advisory locks got the known 0A000.
