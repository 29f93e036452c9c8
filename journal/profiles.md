# What a profile holds, and who keeps it

**Problem.** The packer needs each partition's load over time. Thousands of tenants are idle and must stay free,
and a partition's history must outlive its nodes.

**Only leaders are metered.** A follower writes the leader's entries and reads nothing, so its load follows from
the leader's counts. The meter is four counters in the leader, and ends with it. The directory's leader asks each
node every two seconds for the meters that moved. A lost answer is a gap in a profile; nothing is sent twice.

**Processor time is timed at the door and then scaled.** A thread's own clock is a system call, so the wall
clock is read around each poll of a request. That misses the gateway, the network, consensus and the store, so the
fleet's real processor time is shared out in proportion to what was timed. Scaling node by node was rejected on
paper: a node that holds only followers also serves connections, its followers would look dear, and moving them
would move nothing. The price is that a flood's refusals are charged to everybody.

**Periods are kept by number.** A ring of slots needs a timer to advance. A list of (period, load) needs none, and
is empty for an idle tenant, whose profile is 72 bytes on one node. Hours hold means and not peaks: with peaks, one
bulk load would keep a node in use for a day.

**The working set** is a sampled miss-ratio curve of at most 1,024 keys (SHARDS). Two changes from the paper. Reads
that come again within four samples are not counted, or one hot row that happens to be sampled outvotes all the
rest. And sampling restarts every three minutes, since one scan lowers the rate for good. Of a table of 400,000
rows, 2,000, 10,000 and 40,000 read at random were measured at 113%, 99% and 99% of their bytes.

**What it gets wrong.** Log bytes are counted before the log compresses large batches, so a bulk load of TPC-C
showed as 270% of a disk. It errs towards caution, and is forgotten after 90 s.
