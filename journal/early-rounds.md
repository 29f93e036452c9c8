# What binds lone reads on one database

**Problem.** In `rookery-bench race`, at 128 clients and a round trip of 1 ms, the shipped build made 27,800 lone reads a second and PostgreSQL 69,300. The goal is 1.1 of PostgreSQL's.
In the same single run of 6 s, simple-update had 8,300 against 7,200, for a goal of 2. **Both goals are still missed.**

**A wrong guess:** that the leader's mutex, or the task that drives all replicas, was saturated. A read cost 54 µs against PostgreSQL's 68, so the servers used one and a half of their eight cores.
With 512 clients no worker was over 40% busy. The loop is closed, and the rate is the clients over the time of a read, which was 4.6 ms:

| | |
| --- | --- |
| the client's round trip | 1 ms, as on PostgreSQL |
| confirming the leader (R1) | 1 ms. So with equal clients and idle cores, half of PostgreSQL's rate is the most there can be |
| waiting for the round that was in flight | up to another round |
| six hand-offs between tasks, each behind the others that are ready, and the wakings of threads | the rest |

With 512 clients the shipped build made 60,300. The busiest thread was then the one that [simulates the round trip](simulated-latency.md), at 70%, since it made every send of its node.

## What each change gained
A quick build with switches (4fbc2b92), three nodes on eight cores, pgbench on four, scale 10. The machine's other cores were busy. Thousands of reads a second, in turn.

| | 128 clients, 2 s each | 512 clients, means of 3 or 4 s |
| --- | --- | --- |
| before | 18.6, 18.8, 19.8 | 52.7, 55.0, 57.5 |
| early rounds | 24.9, 24.7, 25.0 | 52.4, 58.2, 61.6 |
| **several threads for the simulated round trip** | 20.5, 19.2, 19.7 | 64.6, 61.2, 61.9 |
| both | 24.2, 24.7, 24.7 | 68.5, 64.1, 65.7 |

The third row mends the measurement, and gains a real network nothing. simple-update was not measured again.

An *early* round follows the one in flight, once four lone reads are waiting and 250 µs have passed. It is the same message, and a follower needs no change.
Nothing times or repeats it, so the handling of late followers is as it was. On the main job it costs 0.9% (±0.5) of the processor time, so a node that [batches](batching-by-load.md) sent none.

**Early rounds were withdrawn** (they are in c64d5c0b, with a test). With them the story `transactions_that_write_what_the_other_reads_are_kept_apart` got a 40001, where it allows none.
They change only when answers leave, so the avoidance of aborts probably has a gap that this timing meets. [The cause](bugs/first-of-a-kind-met-a-harmless-kind.md) was found later. A chaos run of 100 s with them broke no promise. [They have since come back](peers-first.md).

**Not built.** A lease would remove the second round trip, and R1 forbids it. Running the host's and the links' tasks ahead of others would shorten some hand-offs, and have them share less.

**A trap.** pgbench takes 2 to 2.5 s to log 512 clients in, and that counts against its time. Runs of 3 s gave from 1,000 to 18,000 reads a second.
