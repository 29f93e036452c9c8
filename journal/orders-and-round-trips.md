# Why the tenants that run orders were over the limit

**Problem.** On the packed fleet every small tenant had a p99 under 33 ms, and the four that run TPC-C had 59 to 106.
With no neighbour at all they had 34 to 46. The suspects were cold caches after the load, waits for the one warehouse's
locks, compaction, the benchmark's own client, and packing itself.

**It was round trips.** Our TPC-C sends a statement for each row: 36 trips for a New-Order and 52 for a Delivery. Deliveries
are 4% of the mix, so a tenant's p99 is an ordinary Delivery: 52 times the price of a trip, and a commit. A trip goes from
client to gateway to leader and back, and at 30 a second each hop wakes a sleeping thread. One tenant of one warehouse,
alone on three nodes, at 0e127a4:

| where | a trip | Delivery, median | p99 of all |
| --- | --- | --- | --- |
| one idle machine | 0.2 ms | 13 to 15 ms | 18 to 20 ms |
| twelve cores of a busy machine | 0.2 to 0.4 ms | 11 to 24 ms | 25 to 31 ms |
| the same, beside 3,000 tenants | 0.4 ms | 24 ms | 37 ms |
| separate idle machines, 0.7 to 0.9 ms apart | 1.8 ms | 96 to 99 ms | 151 to 170 ms |

The other suspects were cleared one by one. The first 20 s after the load were 2 to 4 ms slower than the next, so a cold cache
is little of it. Sixteen connections did as three. A single client in a closed loop, which can wait for no lock, was no quicker.
And the very build that had missed the limit kept it on a machine that ran nothing else, at 24 ms, packed onto four nodes. Our
earlier runs had measured how long a busy host takes to wake a thread, 200 times over. We cannot say why one run on a
machine that we took for idle had 90 ms.

**What the product could do** was wake fewer threads for each statement, which is the scheduler's doing. Keeping the
gateway at the leader would halve the trips. We thought that this gave up the one address, and [it does not](names-that-follow-leaders.md).

**Across a real network nothing can.** Even with the gateway at the leader, 52 trips of 0.9 ms are the whole limit, for
PostgreSQL as for us. Pipelining in the client saves only the first hop. An application that far from its database sends sets,
so `--batched` does: the same rows, checks and mix, in at most ten trips. It is a different workload, and every figure
that uses it says so. On the same separate machines it had a p99 of 16 ms at 30 a second, and 17 ms at 450. On one machine
a transaction took 2.2 ms of the servers' processors, for 3.7.

The batched Payment changes the warehouse last. First, as it was, it would hold that lock for six trips, and a warehouse
could by arithmetic take 70 payments a second at most.

Since then, a client connects to its leader ([names-that-follow-leaders.md](names-that-follow-leaders.md)), and its pipeline goes on as one ([fewer-trips.md](fewer-trips.md)).
