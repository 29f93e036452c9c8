# postgres_fdw overwrote another row

**Found by.** An independent test.

**How it showed.** An `UPDATE` that was joined to a local table with a key twice wrote one row twice. If it also renumbered rows, the second write landed on the row that had got the key. And a `ctid` under another name was compared with the bytes of `'(1000,0)'`.

**Cause.** The number that is given out as a `ctid` stood for a key, and not for a version of a row. What was a `ctid` was decided by a column's name.

**Fix.** A number finds nothing once its key has been written, unless that is rolled back. The binder knows a `ctid` by its slot. In a statement that uses one, no bytes may be spelt like one.

**Test.** `a_ctid_finds_nothing_once_its_row_has_been_written`, `a_ctid_is_not_known_by_its_name`.

**Cost.** Once a transaction has been given a `ctid`, each of its writes looks into a map.
