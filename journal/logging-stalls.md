# Saying what a statement waits for

**Problem.** Four times a statement had [no answer for 25 to 90 s](bugs/hangs-in-drains-and-splits.md), and no node's log said anything.

| option | verdict |
| --- | --- |
| Each wait names itself, as with `await-tree` | Left. There are many waits, each would pay on the commit path, and a hang is likeliest in the one that nobody thought of |
| tokio's task dumps | Left. They need an unstable flag and tokio's scheduler, and a node has its own |
| Poll the work once more, with a waker that takes a backtrace when it is cloned | Chosen. Whatever makes a future wait must clone its waker, so every wait is covered without knowing of it |

A gateway watches each message, a leader each step from another node, and a partition each request of a transaction. Each costs one timer if it waits at all.
Symbols are looked up on the background thread, and a node writes at most 20 reports in 10 s.

The first reports had whole paths, and repeated the outer functions for each branch of a `select!`, in 2 KB. They now have a type and a function, and stop at one that was named already.

It cannot see a function that was inlined, or into a combinator with wakers of its own, such as `FuturesUnordered`. It names code, and not the holder of a lock, which `pg_blocking_pids` does.
A wake-up that was lost is made up for by the extra poll, so a statement that ends after exactly 10 s, with no report, points to one.
