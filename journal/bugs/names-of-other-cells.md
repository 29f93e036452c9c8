# Names of other cells' tenants led to decoys

**How it showed.** At 900 first lookups a second, 600 of 1,800 names led to the wrong cell, so each statement was forwarded.

**Cause.** A name server cannot tell another cell's label from a made-up one without asking. Both shared a limit of 200 searches a second.

**Fix.** Beyond that limit, labels are gathered for 5 ms and put to each cell in one message (`names/screening.rs`), so the limit is on messages and not on names. A Bloom filter of each cell's labels on every node
would need none, but takes megabytes at a million tenants, and is always behind.

**Cost.** Such a lookup takes 5 ms and a round trip longer. While a cell is down, a flood of over 700 made-up names a second still crowds real ones out.
