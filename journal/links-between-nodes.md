# Links between nodes: batching, and what TLS costs

**Problem.** A statement that crosses nodes, and every commit, is a few small messages. A system call
for each would cost more than the statement. Links must also be authenticated, and should be encrypted.

**Measured.** Two nodes in one process on loopback, echoing calls; CPU of both ends per call, in
microseconds; two runs of each, on a shared 32-core virtual machine.

| threads a node | variant | 1 caller, 200 B | 8 callers | 64 callers | 8 callers, 64 KiB |
| --- | --- | --- | --- | --- | --- |
| 1 | TLS, write at once | 93, 86 | 27, 28 | 25, 25 | 181, 194 |
| 1 | **TLS, yield before writing** | 90, 100 | 13, 13 | 3.4, 3.3 | 158, 152 |
| 1 | plain, yield before writing | 94, 95 | 14, 11 | 3.0, 2.6 | 69, 67 |
| 4 | TLS, write at once | 87, 92 | 47, 42 | 14, 14 | 318, 269 |
| 4 | **TLS, yield before writing** | 155, 153 | 24, 22 | 7.3, 7.5 | 347, 333 |
| 4 | plain, yield before writing | 156, 141 | 28, 21 | 7.6, 5.1 | 157, 129 |

**Batching.** A queue and a writer task do not batch by themselves: tokio runs a task that was just woken
next, so the writer finds one frame. Yielding once, until the thread has nothing else to run, makes a
call up to seven times cheaper under load. It has a price: with several threads and one caller, a call
costs 65 us more, probably because the yield wakes an idle thread. A busy node's cost is what counts.

**Encryption.** The plan was to let loopback links drop TLS after the handshake if it proved costly. It
costs about 0.5 us a small call and 0.7 us a KiB on one thread, so a 2 KiB commit to two followers pays
about 3 us. That does not earn a second kind of link: every link is encrypted. Bulk copies pay most.

**Large frames** are cut into 64 KiB pieces in three lanes. Sending small messages ahead of large ones
would have been simpler, but an append that overtakes its predecessor is rejected and sent again, so
one-way messages keep their order and only calls pass.
