# Cutting ordinary schemas, and checking the split

Figures are of `quick` builds on a busy machine.

## Headers
A posting names no owner, so it was hashed, and 69% of `cuts postings` crossed. Placing it where it is made is not enough: it is inserted first, before anything says where that should be.
Moving only the row would leave the transaction at the wrong anchor. So the transaction is [begun again](surrogate-ids.md), as one that has read copies is, with the values that it drew.
The first then holds write locks while the second runs, which no search for deadlocks sees. So the second waits 100 ms at most. Then 15% crossed, of 20% predicted: the trace had 7,600 transactions for 4,000 accounts.

That workload was then changed. With all postings skewed over 64 firms, every client queued for one firm's locks, and it made 920 tps split and 1,300 whole. It now has 500 firms, and half are skewed.

## Ids that keep step
The seeded test failed for 25 of 60 schemas, all with equal ids. Ranking declared keys first, and distrusting a key that echoes another column, were already in that figure:
the chance link came back through a third table, or through two unrelated maps that hash alike. What worked:
- Each column has a domain, and only columns of one domain are kin. The other reading is tried if many transactions then cross.
- Each further map is rotated.

That left 2 of 60, where old rows kept matching. Ties between domains are now broken by the reverse direction. Without foreign keys, ids that have *never* differed cannot be told apart, and the test leaves that out.

## Prices
A detour was first priced at 0.2 of a transaction, and the cutter then let 11% of `documents` cross to spare it. By the counts it is nearer 0.05.
A floating queue has the fewest crossings, 2%, but its workers ask all partitions in every statement, and producers wait for them. Whole, 9% cross, and a commit makes 3.2 requests instead of 10.5.
It won only once families were dealt again around its load.

## Earlier traces
Keeping more trace costs memory for each transaction, and a graph only for each pair of families. With 10,000 accounts and traces of 8,000 transactions, over 50% cross after one, and under 4.3% after twelve.
What is held back stays out of the summary, or a second cut would be judged on what it had learned.

## The trial
Comparing rates says nothing when the tenant sends what it likes. The rate over the busiest partition's strain does, but cannot see waits for locks, so a fall of the rate while over the limit counts too.
A trend is the second least of five steps: a mean would take one jump for a rise. Both were tried only in the simulator.

## Connections
Retiring a session until it happens to land right was dropped on paper: the name leads to the emptiest node, which is the one that it left. So the name servers are told where the next should go.
At first the busiest node shed the newcomers as surplus before they had shown where they belong.

## What it all gains
The goals were 6, 4, 3 and 2 times on eight nodes. [The gains](benchmark-runs.md#does-one-tenant-scale-out) are 4.7, 1.7, 1.6 and 1.3, so **all four are missed.**
Before these changes, one run each gave `documents` 1,210 tps split and 1,500 whole, and `orm` 3,900 and 1,000. So `orm` split is no faster than it was, though it makes half the requests:
its ratio follows the whole tenant's rate, which ran from 1,000 to 3,300 on this machine. The old and new builds were not timed in turn.

Requests between partitions no longer explain the cost. A commit of `orm` takes 1.7 ms of processor split and 0.6 whole, with 0.7 requests. Seven statements in eight are forwarded by their gateway,
and a third of a profile of `postings` was the kernel. That is the next thing to count.

With three tenants on the eight nodes, two nodes came to follow nearly every partition, and TPC-C gained only 2.8. Each new follower now counts for a tenth of a node. That case was not run again.
