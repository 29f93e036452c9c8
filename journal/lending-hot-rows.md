# Lending a hot row before its flush

**Problem.** A row that every transaction updates is locked from the update until the commit is applied.
With a 2 ms flush, pgbench's tpcb-like at scale 1 ran at 246 tps, and PostgreSQL at 189. Both are bound by the flush.

**What must hold** (hazard H5). A client may see nothing that hangs on a commit which is not durable,
not even that its own update did not fail.

**Options.**

1. Free all locks at the proposal, and keep a dirty overlay that every read and scan consults. Every
   path that reads would then have to track what it depends on. Rejected unbuilt, for that reason.
2. Log `+= 5` instead of the new value, under a lock that increments share. It cannot check a CHECK or
   an overflow, and followers would have to read rows to apply it. Rejected unbuilt.
3. The commit keeps its locks until it is applied, so nothing changes for anyone else. Only a writer
   that reads one row by its key may pass them, and it reads the changed cells out of the lender's own log
   entry. Chosen: `transaction/src/commit/early_release.rs`.

With 3 alone, a statement that commits by itself gains, since its reply waits for its own entry, which is
later in the same log. Inside a block, `UPDATE 1` would still wait for the lender, holding the lock.

**Vouching.** The first idea was to recognise `SET x = x + $1` as harmless. It is not: a CHECK may pass only
thanks to the lender's deposit. The second was to try the update on the durable row as well. That is
not enough either, since the log may end after any of several lenders, and two statements must agree on one
state. So the update is tried on every version that could come to stand (`sql/src/write/rival.rs`), and the
answer goes out only if all give the same. There are as many as commits in one flush, each a microsecond.

**Measured** with 16 clients and a 2 ms flush, on 8 cores of a machine that was busy with other work:

| | tps |
| --- | --- |
| before | 246 to 301 |
| after | 910 to 1,140 |
| after, with one thread a node | 1,440 to 1,490 |

What is left is two round trips of the client's between its update and its commit, and those are mostly
the waking of threads. `first-figures.md` has later figures, beside PostgreSQL's.

**In a split tenant** a transaction borrows only at its anchor. The anchor always logs a part of the commit, and that
part comes after the lender's in the same log, so nothing else had to change. A prepare still never lends.
