# `make crash-points` did not end, and ran out of memory

**Found by.** A run of that check.

**How it showed.** The test of a cancelled move took 47 GB, and that of backups was killed at 156 of 500 seeds.

**Cause.** It was no livelock. The cancelled move has over 7,000 steps, each of which is a world of its own, and they ran one after another in silence.
No world was ever freed. Ports held the wires, each other and their nodes. A cluster and its coordinator held each other, and so did a node's shares.

**Fix.** The wires let go of their ports when a world ends. A cluster holds its coordinator weakly, and the watch over the shares frees them if it is dropped.
The cases of a thorough test run on every core, and it says how far it is. No case was left out.

**Test.** `a_world_that_has_ended_is_freed`.

**Cost.** None.
