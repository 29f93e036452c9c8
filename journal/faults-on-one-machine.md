# Power loss, cuts and bad disks on one machine

**Problem.** A kill cannot show that a commit was flushed, since the page cache outlives the process, and
no signal cuts a link. The simulator has all these faults, but not raft-engine, RocksDB, TLS or tokio.
They were needed on the real binary, without privileges, without touching the machine's clock or
firewall, and without a line of test code in what is shipped.

**Options.**
1. Network namespaces, `tc` and device-mapper or FUSE. The most faithful, but they need root, so they
   could not be in `make test`. Separate machines give the same fidelity for the long runs.
2. Switches in the server. Simple, but shipped, and they would stop at our side of RocksDB.
3. A library in `LD_PRELOAD` that stands in for `write`, `fsync`, `clock_gettime` and `connect`.

We built the third (`crates/testing/gremlin`), and did not build the others. Test and node share a small mapped
file, so a switch takes effect at the next call, and what the node notes there outlives its death.

- **Power loss.** The library notes, for each file, the first byte written since its last flush. After
  the kill, the test cuts the file there, or further on, or zeroes some of the later sectors. Flushes
  are slowed by 30 ms beforehand, or there would seldom be anything to lose. The node's proof in `/dev/shm` is removed, as a restart of its machine would.
- **The network.** Holding bytes back inside `read` does not work under edge-triggered `epoll`: the
  wake-up never comes again. So `connect` is sent to a relay in the test, one for each pair of nodes.
- **The clock.** Only the wall clock jumps. To the node, a jump of the steady clock is a pause.

**Can it fail?** `--faults lying-disks` makes flushes keep nothing, and then cuts the power. The run
failed at once: two of three logs were shorter than their seals, and the cluster refused to serve. Each
report also counts *effects*, such as files that lost bytes, so that a fault that does nothing shows.

**What was worth most** was not a new fault but a new question. The old test asked only whether all was
well after a fault. Now a fault that spares a majority is often kept up until every tenant has been served
in spite of it, which found the cut between two nodes. And simply running for longer than two minutes,
with pacing and merges, found three ways for a node never to come up. No run has given a wrong answer.

**Left out.** Creations, renames and deletions count as durable at once. Clients' connections are never
cut, except on separate machines. Reads never fail or lag.
