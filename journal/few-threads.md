# As few threads as keep up

**Problem.** On our virtual machines, waking a thread costs about 80 µs of delay and 40 to 60 µs of CPU: one
pgbench client gets 5,400 round trips a second from PostgreSQL. A statement's own work is 15 to 25 µs. Tokio wakes
another worker whenever two tasks are ready, and a worker that finds work wakes one more. With one thread a node, a
lone SELECT cost 35 µs over all three nodes, and with eight 88.

**Options.**

1. *Tokio,* as before.
2. *A thread for each core that owns its connections,* with its own links. Weighed on paper: 128 clients over 24 threads would
   put one or two frames in each write, where now there are dozens.
3. *One queue, and a lead thread that alone watches the sockets* (e7b9839, removed in 0b38c50). It lost at the peak, and a long
   task stalled the sockets.
4. *Rounds* (`node/src/threads/scheduler.rs`). Any worker looks at the sockets, and runs what it finds. It calls another only
   once its round is overdue, and a watch calls for one that is stuck. Tokio still keeps sockets and timers.
5. The same, *spinning* for 30 or 150 µs before a worker rests. It cost more CPU in all twelve comparisons of writes, and was never committed.

**Measured** on an idle 32-core machine, three nodes on 8 cores, a 2 ms flush; medians of three runs in turn, of only 3 to 4 s
each and just after a load. They are comparable with each other and with nothing else.

| | TPC-C, 128 clients | TPC-C at 2,000 tps | simple-update, 256 clients | the same, 8 clients |
| --- | --- | --- | --- | --- |
| tokio | 2,624 tps, 2,660 µs | 3,093 µs, p99 65 ms | 17,717 tps, 391 µs | 1,659 µs |
| rounds of 40 µs | 2,394 tps, 2,992 µs | 3,232 µs, p99 85 ms | 14,585 tps, 489 µs | 1,363 µs |
| rounds of 100 µs | 2,789 tps, 2,513 µs | 2,987 µs, p99 73 ms | 14,290 tps, 500 µs | 3,162 µs |
| **rounds of 300 µs** | 2,734 tps, 2,503 µs | 2,565 µs, p99 68 ms | 16,355 tps, 400 µs | 1,070 µs |

The last column swung between 1,000 and 3,800 for every variant, probably with compaction. On a busy machine,
nine clients got 19,500 SELECTs a second at 102 µs from rounds of 120 µs, and 12,300 at 255 from the `baseline`, once each.

**Choice.** Rounds of 300 µs. They save 17% of TPC-C's CPU at a load that a packed node really runs at, and 6% at the peak.
They lose 8% of simple-update's peak. Tokio's scheduler is in every commit before b98451c.

**Wrong guesses.** We expected the peak to double, since one thread is so cheap. It did not move. A busy tenant needs
several threads whatever the scheduler, and then its statements cost two to three times as much, with a profile of the
same shape: every function is slower, since what it touches was last written by another core, 100 ns away. And we
guessed that a round should be about as long as a waking. Longer was better.

**Also tried.** Huge pages for the heap gained nothing. For the program's text they seemed to gain 15 to 30% in two noisy pairs, but
would need unsafe code and a private copy in each process, and were left.
