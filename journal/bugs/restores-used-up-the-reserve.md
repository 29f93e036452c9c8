# Many restores at once used up the reserve, and a neighbour's writes were refused

**How it showed.** The siege's new `disk.restores` orders one small backup to be restored again and again, on disks of 100 MB. The neighbour got 1,439 errors 53100.

**Cause.** Each order fitted by itself. And while a restored partition held little, it counted as one of the small ones for which most of the reserve is kept.

**Fix.** What a restore loads is always held to the room above the reserve.

**Test.** `a_restore_takes_none_of_the_reserve_however_little_it_has_loaded`.

**Cost.** A small restore that was granted now fails too, if the disk is down to its reserve for half a minute.

**Attacked.** An independent review ran twelve restores at once on disks of 100 MB, and watched the files. The neighbour was still refused, for [more causes](restores-overran-a-small-disk.md).
