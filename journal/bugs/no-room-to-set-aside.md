# A node with no room for a replica that it had to set aside stopped at every start

**How it showed.** By reading. The file filled the disk, the job failed, and the node stopped. The part that was written stayed, and the next start did the same.

**Cause.** Every error of a job meant that the disk could not be trusted, and nothing looked at the room first.

**Fix.** The copy is not begun unless the replica fits, never takes the disk's reserve, and leaves nothing behind if it fails. The replica then stays as it is and takes no part, and the copy is tried again
every 5 s. The node runs its other replicas, is not `up`, and says that it waits for room.

**Test.** `a_replica_that_there_is_no_room_to_set_aside_waits_for_it_and_is_not_erased_meanwhile` and `a_replica_that_could_not_be_set_aside_leaves_no_part_of_its_file`.

**Cost.** None in speed. The partition lacks that replica until there is room.

**Attacked.** An independent review only read it, for ways to erase a replica that waits for room, and found none.
