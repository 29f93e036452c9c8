# Large deletes filled a disk that was nearly full, or hung and held up the drop

**How it showed.** On disks of 100 MB, a table with long keys was filled until 53100, and deleted and rolled back a few times. The disks then had no
free byte. And with two exhausted followers a delete of 20,000 rows never ended, nor did any later delete or `DROP TABLE` in that database.

**Cause.** Deletes were admitted whatever their size, though each key is logged, stored and compacted before anything is freed. An exhausted follower
sheds bulk, so with two of them such an entry was never committed, and all others waited behind it.

**Fix.** A delete of over 16 KiB of keys must fit in what is left of the whole reserve, and needs a leader and a majority that are not exhausted (DISK-5
in `transaction/src/writing/disks.rs`). Otherwise it gets 53100, which says to delete in parts. Smaller deletes, `TRUNCATE` and drops always go on.

**Test.** `a_delete_whose_keys_the_disks_cannot_take_is_refused_and_holds_no_smaller_one_up`.

**Cost.** On a nearly full disk a very large delete is refused, though it might just have fitted. A bulk entry that is in flight as the second follower
becomes exhausted still waits until one has room.

**Still open.** A delete of arbitrary rows must record which they are before it commits, and can free nothing until then, so no reserve of a fixed size takes every one. Only a `DELETE` of a whole table could do without that, by
giving the table new indexes as `TRUNCATE` does. That would make it a change of the schema, which waits for every other user of the table, and would help no `DELETE` with a condition. It is among the README's known issues.
Nor is there a small fix. To admit more than DISK-5 does is what filled the disks. To commit the delete in parts would break its atomicity. To log runs of neighbouring keys as ranges needs a new kind of write, and so a new format, and helps no delete of scattered rows.

**Attacked.** An independent review filled real disks of 120 MB until 53100. Large deletes by a cascade, by `WITH` and by a change of key were refused, and fifteen that were rolled back to a savepoint took no room to speak of.
Then 300 small deletes, a neighbour's insert and the drop succeeded, and no node ended. Exhausted followers were not tried.
A later review only read the argument for what is still open.
