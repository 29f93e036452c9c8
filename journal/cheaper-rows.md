# Cheaper rows, and cheaper confirmations

**Problem.** In a profile of the whole measure at 6,000 tps, the store had about 17% of the samples, and Raft with its log 10%. No function had more than 3%.

**A wrong guess:** that writing rows was the cost, so that recent writes should be kept by partition and merged seldom. Inserting into RocksDB's memtable was about 3.5%
of all. A table in front of it would still insert each row once, and then again, and by our count would save under half of that. It was not built. Reads cost more:

| cost | share | what was done |
| --- | --- | --- |
| a read that misses the cache went to another thread and back | about 5% | it stays on its worker while such reads average under 60 µs, as when the kernel has the files. One read of 10 ms ends that |
| reads in RocksDB | about 6% | a third of the cache holds rows, not an eighth. A cached row has its own version, where a write to any key of its stripe used to hide it from older views |
| of those, proving a new id absent, at every level | | one scan answers for 256 neighbouring keys (`storage/src/durable/absent.rs`) |
| writes | 3.5% | a batch is sorted, and loses what it overwrites. The stamp goes in the same batch |

A ceiling for each index would be simpler than a set of 256 keys. But ids are drawn in one order and committed in another, so many lie under the ceiling. And the store knows no indexes.

**Confirmations.** A read passed over its replica three times: at the leader, at the follower and at the leader again. Each pass asked Raft for work, and woke the replica for the next tick.
Now a round touches only its own state. A round for a pair of nodes, outside the task that drives all groups, would need the rounds by partition beside it, for five voters and for replicas that
sleep. We put its further gain on the main job at 1%, and did not build it. It may still pay for lone reads.

**Measured,** all together, in three runs at 7,680 tps without profile guidance: 504, 492 and 548 µs for a transaction before, and 477, 575 and 483 after. **That is within the noise.**
Two quick builds that shared the same cores at the same time, which cancels most noise, gave 804 against 788, and 903 against 821. The parts were not measured apart.
