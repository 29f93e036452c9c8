# A resize waited without limit for a commit that was stuck

**How it showed.** In the attack on [the fix that brought it](count-missed-a-commit-in-flight.md). Two of five nodes were paused just before some commits across two partitions, which left one of those without a majority.
`db resize` to a larger size then had no answer in 100 s, though the directory served and had taken the order. Nothing was lost.

**Cause.** A leader that is told of a new size waits for the commits inside its gate, and one stays there until all its partitions have its decision. The 3 s that were to bound the wait bounded only the search for the leader.

**Fix.** They now bound the answer too, and the leader itself gives up after 10 s. A customer's shrinking stands only if every leader has answered, since its count could otherwise miss a commit. If one has not,
the former size comes back and the call gets 503. The steward's count is tried again in that case.

**Test.** `a_commit_that_never_leaves_the_gate_holds_up_no_resize_and_lets_no_shrinking_stand`, which fails without either half of the fix. On real processes the same case now takes 3.1 s.

**Cost.** A customer cannot shrink a database while one of its commits takes over 3 s, or one of its leaders does not answer in that time. A retry works. No format or protocol changes.

**Attacked.** An independent review shrank a database about 200 times on real processes: after it had been idle, and during moves, splits, merges and passages. None was refused, and each size was right.
**But the way back could undo a later resize,** which [is fixed](shrinking-undid-a-later-resize.md). It also found a further cost. By reading, the partitions that a merge has emptied must answer too, until they are removed two minutes later.
With two of six nodes down just after a merge, five of six pairs got a shrinking 503, after 6 s, though the one partition that served had its majority.
