# A rebuild filled the disk with what it had set aside

**How it showed.** A node that used 64% of its disk found a bad block, set its files aside, and took a second copy of everything. The disk ran full, and the node exited at every start.

**Cause.** Files that were set aside were never deleted.

**Fix.** They are erased as the node starts over, if less than twice their size is free, and if every other voter of each of its partitions has caught up and has just read its whole store without a fault.
Otherwise they may be the last copy of something, and are kept. Then the rebuild waits for room like any other.

**Test.** `files_that_the_peers_have_verified_make_way_for_a_rebuild_that_needs_their_room`.

**Cost.** On a disk that is over a third full, the old files are no longer there to look at.

**Attacked.** An independent review only read it, and found nothing.
