# The parts of a load were each granted all of a disk's room

**Cause.** A leader holds a write against what its own node has admitted lately. Three partitions with three leaders on the same three disks could take three times the room. It was not `COPY` alone: any large write did.

**Fix.** The anchor asks each partition what it needs of which disks, and judges the sums (DISK-7): every 2 MiB, and at the commit of 128 KiB or more.
Giving each partition a fixed share of the room would need no message, but would refuse a load into one partition of sixteen on a disk that has fifteen times its size to spare.
Transactions with different anchors still do not know of each other until the room is next reported. The reserve is for that.

**Test.** `a_load_is_refused_if_its_parts_together_exceed_the_room`.
