# The `ROLLBACK` that would have freed a transaction's memory was refused for lack of it

**How it showed.** `memory_of_every_kind_is_refused_and_the_session_goes_on` failed once in 29 runs on a busy machine. Cursors had filled the tenant's share, and `ROLLBACK TO` then got 53200 as well.
A second try would have worked. With a neighbour that asked for 8 MB between the two statements, it happened 20 times in 112, and not once in 104 after the fix.
Both before and after, that neighbour filled the node about ten times, and had the transaction evicted, as [is documented](../../docs/shares.md).

**Cause.** A budget that has been refused may grow a little, so that it can give memory back. But cursors count against the transaction's budget, and the next statement is read and parsed on the session's.
If that held over 1 MiB too, and the tenant was still beyond its share, the session was refused in its turn.

**Fix.** After any 53200 a session may grow by as little as if it had been refused itself.

**Test.** `a_session_whose_transaction_was_refused_may_still_grow_a_little` has the rule. That the gateway applies it shows only by chance, in the test above, since a share follows the size of the process.

**Cost.** Such a session may take 64 KiB more before it is refused. Nothing that is stored or sent changes.

**Attacked.** An independent review found no bug. The test fails with `note_refusal` emptied, and passed 200 times with it. It is not in `tests/mended-bugs`, since it needs a binary with the real allocator, which `make regressions` does not run.
On a node of 160 MiB, a session alternated refusals and small `PREPARE`s, so as to keep each 64 KiB. It was evicted in the end, with the gateway's part of the fix and without it. The node peaked at 163 to 166 MiB either way, and another database was always answered.
After cursors had been refused, `ROLLBACK`, `ROLLBACK TO` or `COMMIT` worked 140 times of 140. But the 100 of those that were repeated without the gateway's part worked too, so this review did not reproduce the bug, and **no test is sure to notice the loss of that part.**
