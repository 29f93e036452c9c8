# A repair waited ten seconds for a disk that was lost

**Found by.** An independent check of the promises: all nodes were `up` only 27 s after two disks were wiped and forgotten. That run was not traced, and the simulator shows such a stall.

**How it showed.** A partition that had a move under way stayed on too few replicas for 10 s, though a new disk was there.

**Cause.** A move gave up early only if a voter *fell* silent. One that named a disk which was silent from the start used all its patience.

**Fix.** It also gives up once that disk has an heir or is struck off, and is planned afresh.

**Test.** `a_move_that_names_a_lost_disk_does_not_hold_up_its_repair`.

**Cost.** None.
