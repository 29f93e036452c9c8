# Serial locks at the anchor

**Problem.** A cut in which 0.2% crossed took a database from 5,100 transactions a second to 1,000, with idle nodes. Each transaction read one end of a cable and wrote both, so one pair in 20,000
could deadlock. Each leader compares only its own transactions, and in eight partitions it saw one pair in 2,500. That is over the threshold of 6,400, so all took a lock on the table, at the home.

**Options.**

| option | verdict |
| --- | --- |
| delete the lock on tables for near misses | applications that never retry would get the aborts back, [which it was built to end](avoiding-aborts.md) |
| always lock at the anchor | under a hash split the two sides of a deadlock have different anchors, and the shops' stories run so |
| only lock at the anchor | one at a time in each of eight partitions is still far below the whole database, which took no lock |
| only count pairs over the tenant | a kind that is over the threshold when whole still queues at the home |
| **both, for kinds that keep to their anchor** | built |

**Decision.** Each leader counts how often a kind reads at another partition (`backend/src/contention/locality.rs`). If under a quarter do, a pair of them counts as K pairs, and their lock is at the anchor only.
All other kinds lock at the home and then at their anchor. The second costs no message, and keeps them from the local kinds that they are likeliest to meet. Nothing is stored or sent that was not before.

**Measured.** The cables, 96 clients, three nodes and eight partitions, quick builds on a shared machine, once each. The last 12 s of 25:

| | whole | split |
| --- | --- | --- |
| before | 5,100 | 1,132, 1,000, 1,034 |
| after | 5,100 | 4,568, 4,809, 4,913 |

**Left.** A kind that mostly crosses, and collides often in a way that no key foretells, still takes turns at the home, as it does when whole. So does any kind for its first twenty runs.
A local kind is not kept from a crossing one that has another anchor.
