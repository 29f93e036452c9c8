# Backups and restores of large rows took nodes past their memory

**How it showed.** A customer restored and backed up a database of two rows of 120 MB several times at once, and nodes of 1 GiB passed that.

**Cause.** A file ended only between rows, and each of four tasks held a row several times over.

**Fix.** A backup copies a large row as it is stored, as pointers and pieces of 128 KiB, so nothing assembles it. The files of earlier backups that
hold a whole large row are loaded one at a time on each node.

**Test.** `a_large_row_is_backed_up_in_pieces_and_comes_back_whole`.

**Cost.** A backup may now hold pointers and pages of overflow indexes, which an earlier build must not load. The one-at-a-time loading of earlier
backups still takes about twice the row.

**Attacked.** An independent review restored, changed and split values of up to 2 MB from old and new backups, with the same checksums and sizes. It measured no memory.
