# A round trip on one machine

**Problem.** On loopback a round trip costs some tens of microseconds, so a design that takes fourteen in a row looks as
good as one that takes two. Every figure that looked well on one machine and badly on several was of that kind.

**Options.**
1. The kernel's `netem`. It needs root and a module that many kernels lack, and would slow all of loopback, other
   clusters included.
2. A proxy for each port. It is a process whose death takes an address away, it hides the client's address, and it doubles
   the system calls.
3. Delay what a node reads. A node that is busy reads late, and so could not tell when the bytes had arrived.
4. Delay what a node writes.

**Decision.** The fourth (`node/src/latency.rs`). Each node holds its writes to another for half the round trip. A client is
not ours to change, so writes to it are held for the whole. A conversation of two cannot tell the difference, and locks are held just as
long. The runtime's timers round up to a millisecond, which is the very figure to be simulated, so one thread keeps the time.
It is named `latency`, and the system calls of sending are its own: count it in a node's CPU. It came to [bind lone reads](early-rounds.md), so a node of four cores or more now has several.

**Checked** against the figures that were taken from outside, with 20 ms and six nodes, on a busy machine:

| round trips, timed | at the leader | at a node without a replica |
| --- | --- | --- |
| a lone read | 2.3 (outside: 2.1) | 3.3 (3.2) |
| BEGIN, two updates, COMMIT | 6.8 (6.4) | 10.0 (9.6) |

It leaves out TCP's handshake, loss, and limits on bandwidth. Bytes that are held die with their sender, as they might on a wire.
