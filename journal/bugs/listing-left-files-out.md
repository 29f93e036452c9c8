# A passing I/O error had a sound backup removed

**Found by.** An independent test.

**How it showed.** While `stat` failed under one backup's folder, a restore took the backup before it in silence. The next pruning removed the sound one.

**Cause.** The library's listing of a directory leaves out every entry that it cannot look at. A folder without a manifest is a backup that was never finished.

**Fix.** Rookery lists directories itself. Only an entry that does not exist is left out, and any other error fails the listing.

**Test.** `a_listing_fails_rather_than_leave_out_what_it_cannot_look_at`.

**Cost.** None.
