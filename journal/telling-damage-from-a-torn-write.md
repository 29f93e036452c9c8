# Telling a damaged log from a torn write

**Problem.** A node must carry on after a torn last write, and must not carry on as itself if it has
lost anything that it promised. Reading `raft-engine` 0.4.2's recovery showed that none of its three
modes does both:

- `AbsoluteConsistency` refuses the zeros that follow the last write of a preallocated file, so every crash.
- `TolerateTailCorruption` cuts the newest file of *each* queue at the first bad byte, however many
  synced writes follow. A file that is missing is not noticed, and the files before the gap are ignored.
- A truncation is forgotten once the file that held it is deleted, so entries that had been moved to
  the rewrite queue come back after a restart, and the next append can then panic on the gap.

**Options.**
1. Parse the engine's batch header at the cut, and look for bytes beyond that batch. Depends on its
   format, misses a zeroed header, and says nothing of missing files or of the rewrite queue.
2. End each write with a seal that says which files and lengths were durable before it, and find the
   newest seal by searching for a random salt. The `FileSystem` seam then refuses any cut below it.
   It costs 84 bytes a write. The salt is secret, or a tenant could plant a seal in a row.

We built the second. The seal also carries two counters that tie the log to the store, so that a copy
of a running node whose halves come from different moments is found too. Each group keeps its floor
for the revived entries.

**What it cannot see.** Rot in the very last write looks like a torn write, and a whole directory that
is old looks sound. Both are an old disk, which R6 covers. Rot inside entries that are not last in
their file is found when they are read.

**Not taken: writing zeros ahead.** `fdatasync` of 2 KiB on ext4, 2,000 times, two runs each: 229-253 us
(88-96 us of CPU) into `fallocate`d space, and 156-165 us (63-69 us) into space already written with
zeros. That is 26 us a flush, shared by a whole group commit, for twice the bytes on a disk whose bytes
are capped. Recycling files would gain the same for nothing, but would leave old seals to be searched.

**A wrong guess.** The first version deleted, on opening, the files that the newest seal no longer named.
But the engine had just replayed them and relied on them again. They now stay until the next reclaim.

**Memory.** 9,000 groups with a record and no entries cost 2.6 KB each. The engine shrinks a group's index
only from 1,023 slots up, so a group that once held hundreds of entries keeps up to 48 KB until a restart.
