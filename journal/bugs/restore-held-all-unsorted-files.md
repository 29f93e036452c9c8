# A restore held the whole log in memory

**Found by.** An independent test of backups.

**How it showed.** On a bucket that refused to remove files, restoring 100 rows took a node far past its memory.

**Cause.** A restore kept the records of each unsorted file, since that might be sorted away meanwhile. On such a bucket none ever is.

**Fix.** It reads them when it needs them, and looks in the tenant's folder if the file has gone.

**Test.** `a_restore_reads_no_unsorted_file_that_it_does_not_need_and_follows_one_that_is_sorted_away`.

**Cost.** It still reads the head of every unsorted file.
