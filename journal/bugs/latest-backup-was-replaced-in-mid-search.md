# A restore could pass over the latest backup, if that was replaced just then

**How it showed.** With `--keep 1`, a backup every few seconds and a slow bucket, `db backup` said that the backup it had just taken was "removed or damaged". The list was empty, though at every
instant there was a sound backup. Reading showed worse, and the test confirms it: if an older backup was still there, as one that is being restored is, `db restore --from shop` gave that one's rows in silence,
and `db backup` would print its address.

**Cause.** A search listed the folders, and then opened them one by one, the latest first. A later backup could be finished in between, and the latest be removed for it. The search had seen the new one unfinished, or not
at all, and took the folder that had gone for one that was never finished.

**Fix.** A search that has passed over a folder lists them again. If that one has gone or is under a tombstone, it starts over (K8 in `backup/src/lib.rs`). After eight looks it says to try again.

**Test.** `a_backup_that_is_replaced_while_it_is_looked_for_lets_no_older_one_pass_for_the_latest`, for a list and for a restore, with and without an older backup.

**Cost.** One more listing while a backup is unfinished; not measured. Nothing stored or sent changes.

**Attacked.** An independent review ran backups one after another with `--keep 1` and an older backup held, against a slow bucket that lists one to three keys a page, while four clients restored and two listed.
f7406d8 gave one stale list in 166. With the fix, 427 lists and 346 restores were all fresh, and none was told to try again.
