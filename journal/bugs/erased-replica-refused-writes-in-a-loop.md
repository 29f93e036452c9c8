# A full disk refused writes again each time that its replica was erased

**Found by.** An independent test of disks.

**How it showed.** Another program filled one disk of three. Once the replica there needed a snapshot, about half of all inserts got 53100, in bursts of seconds, for as long as the disk stayed full.

**Cause.** The replica erased itself to make room. The disk was then less than half into its reserve, so it was no longer passed over, and refused growth. The snapshot filled it again, stalled and was dropped, and so on.

**Fix.** For a minute after a disk was last overrun, it is still passed over for writes that need at most a quarter of its reserve (DISK-8). Larger ones must fit, since a replica that has some room sheds nothing.

**Test.** `a_full_disk_that_swings_about_half_of_its_reserve_stops_no_small_write`.

**Cost.** A disk that is given only a little room can be filled again by its databases within that minute, and is then passed over as before. The snapshot is still fetched in vain, again and again.
