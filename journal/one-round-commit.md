# One round to commit at several partitions

**Problem.** A commit at one partition waits for one flush. Plain two-phase commit waits for two, one
after the other: the participants' prepares, and then the decision. The aim was at most 1.5 times.

**Options.** Both were built.

1. *Plain* (1c87f0b). The other partitions prepare, and then the anchor logs its own part, which is the
   decision. Recovery reads one record.
2. *One round* (a62b3f1). All prepare at once, each listing all the writers. The transaction has committed
   when the last has. Recovery must ask every writer, and may say "aborted" only once a missing prepare is
   barred for good (hazard H3).

**Figures.** `rookery-bench commits` on three nodes with `--disk fsync=5ms`, closed loop, timed from BEGIN
to the end of COMMIT. Each is the median in ms, of three runs of two seconds the middle one, and then the
ratios of all three. The plain commit was put back into the same build for this. The machine was shared.

| clients | one partition | two, plain | two, one round | two, one round, lingering |
| --- | --- | --- | --- | --- |
| 1 | 7.5 | 18.6: 2.25, 2.47, 2.54 | 11.5: 1.52, 1.55, 1.62 | 10.4: 1.33, 1.40, 1.88 |
| 4 | 10.6 | 21.2: 1.99, 1.99, 2.02 | 11.6: 1.01, 1.08, 1.11 | 11.7: 1.06, 1.10, 1.22 |
| 16 | 10.9 | 22.3: 1.99, 2.04, 2.12 | 13.8: 1.25, 1.29, 1.30 | 14.7: 1.34, 1.37, 1.38 |

**The wrong guess** was that one round means one flush. It does under load, where every commit waits for
the flush that is under way anyway. A lone client got two. Both prepares reach every node's one log, a
fraction of a millisecond apart; the first starts a flush and the second waits for it to end. And the
decisions of the last commit, which nobody waits for, are in the way of the next.

So entries now say what they are, and those of a commit across partitions *linger* at the log: a prepare
for a tenth of a flush, and a decision for half of one, unless somebody waits for its locks. Anything else
that arrives starts the flush at once. Disks that flush in under 1.5 ms do without.

That cost a little with 16 clients, as the table shows, where the log is never idle. So an entry that finds
a write under way no longer lingers. The ratios were then 1.41, 1.43 and 1.68 with one client, 1.05 to 1.14
with four, and 1.19, 1.29 and 1.61 with sixteen. Runs of two seconds on a busy machine scatter that much.

**Not built.** Several flushes in flight at once would cure this and shorten every commit under load. But
the log tells a torn write from damage by there being only one (see
[telling-damage-from-a-torn-write.md](telling-damage-from-a-torn-write.md)), and flushes cost processor time.

**What remains.** Locks are held until the decision is applied. A client that writes the *same* rows in two
partitions again and again therefore still waits two flushes for each transaction.
