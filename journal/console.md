# The console watches the directory, and never the tenants

**Problem.** A page that shows 9,000 tenants live must not wake them (R8), and what it shows must cost a commit nothing.
`db show` asks a tenant's own partitions, which elects a leader for one that sleeps and may write to its log.

**Chosen.** The autopilot's census already asks every node, every two seconds, about the partitions that did something.
A reading now also carries a histogram of latencies, and everything live is worked out from readings at the directory's
leader. Only a tenant's own page asks the tenant, for its partitions and its graph, and only when they may have changed.

| with 9,000 tenants on 8 nodes, on a shared machine, in a build at opt-level 1 | time | size |
| --- | --- | --- |
| `/v1/overview` | 9 to 20 ms | 13 kB |
| `/v1/fleet/plan`, which has the same bars but runs the packer | 31 to 37 ms | 6 kB |
| `/v1/search`, for everything and for a part of a name | 4 to 8 ms; 2 to 3 ms | 26 kB; 17 kB |
| `/v1/databases`, for the browser to search in | 5 to 10 ms | 827 kB |
| `/metrics`, of a node and of the directory's leader | 3 to 7 ms; 18 ms | 29 series; 74 |

**Idle tenants stay asleep.** With 9,000 idle ones on three nodes, all three processes used 0.86 and 0.95 s of CPU in half a minute.
With every live page polled and every node scraped they used 1.54 and 1.55 s, and the directory was still the only partition with a leader.

**A commit** pays two readings of the clock and three atomic additions. Alone in a loop they take 78 to 85 ns, and 355 to
572 ns when four threads do nothing but fight over the same buckets. A lone select then took 73 µs ([witnesses.md](witnesses.md)).

**History is kept by period, not by tenant.** The first sketch had a ring of points for each tenant, which needs a sweeper
to forget idle ones and 13 kB for each busy one. A list of periods, each with the tenants that committed in it, has no state
for an idle tenant and forgets by itself. A period is a whole number of rounds: with periods of five seconds by the clock and
rounds of two, a steady rate would be drawn as a saw. It is lost when the directory's leader changes. Writing it down would
add about 200 kB to the directory every five minutes, for what Prometheus and the ledger keep anyway.

**The graph is of rows, not of families.** The cutter's own graph has no families until there is a cut, none under a hash, and
24 dots for a shop of 24 stores. Rows exist under any layout. A random sample of transactions would be so many unconnected
pairs, so the sketch grows from 16 of them through shared rows. The forces that arrange it know nothing of partitions: the same
shop is confetti under a hash and clumps of one colour after a learned cut.

**The libraries are committed, as one file.** The crate that carries ECharts offers it only through an embedded JavaScript engine,
and fetching it while building would make npm a prerequisite of `make build`. `scripts/console-libraries` makes the file from
pinned versions of ECharts, d3-force, Preact and htm, with only the parts in use: 586 kB. The console's own code is served as written.

**What the screenshots showed, and no assertion did.**
- While the autopilot packed, three nodes of eight were red and blank. A node that is taking replicas in is not `up`, since the
  next may not yet go. The status now also says whether it `answers`, and the alert on catching up pages nobody.
- The charts of a new cell were blank, with one dashed line adrift.
- An empty sum of floats is minus zero, and was shown as "-0%".
- A list that is sorted by rate moves under the pointer, so it now keeps its order while it is pointed at.
- Prettier's layout of the templates doubled their length, and may move spaces that matter. It leaves them alone.

**What a real Prometheus showed, and promtool did not.** Every quantile was NaN. The last bucket's bound was the greatest float, and
the encoder writes `+Inf` only for infinity. A test now looks for that bucket.

**The API's description** comes from `aide`, which reads handlers' types. `utoipa` is better known, but has each response
stated again in an attribute, where it can drift.
