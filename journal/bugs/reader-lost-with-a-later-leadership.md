# A reader was lost when a later leadership of its node ended

**How it showed.** [The check at 3239a77](../promise-checks.md#the-check-at-3239a77) lost a reader in a drain, with no crash. A driver that kept moving leaders among three nodes then lost 8 of 94 slow readers, and a few short ones that had waited long.

**Cause.** A reader that has given way goes on at its former leader. Its steps are let in by whichever leader of that partition the node had last, and each step ended if *that* leader was deposed and did not know the reader.
So it was lost once the lead had come back to its node and left again, if a step was under way then, or if the later leader was kept for readers of its own.

**Fix.** A step watches the leader at which its transaction began.

**Test.** `a_reader_outlives_a_later_leadership_of_its_node_too`. With this fix and its four siblings, that driver lost none of 139 slow and 10,979 short readers in 785 moves.
The check's logs do not name handovers, so which of the five its own reader met is not known. The others are [a move with another goal](move-with-another-goal-lost-readers.md),
[a look ahead](look-ahead-needed-the-leader.md), [a late beginning](transaction-began-after-the-drain.md) and [a question about a sequence](reader-lost-while-asking-about-a-sequence.md).

**Cost.** One more reference count for each step. Not measured.

**Attacked.** An independent review read all five fixes for a view that is unconfirmed, stale or torn, a step run twice and a wait without end, and found none. The driver, rerun whole and split, lost none of 4,266 readers in 296 moves.
On five real nodes, whole and in three partitions, readers then checked a bank's sum, repeated reads and writes acknowledged through other nodes, and the transfers were checked against a ledger.
In 343 moves, with drains, none of 4,232 readers was lost or wrong. 3239a77 lost 67 in a minute of that, though on a busier machine. With leaders also paused for 1 to 4 s, 19 times, readers were lost but none was wrong.
Fresh seeds of `kv` (250), `split` (500) and `sql` (100) passed.
