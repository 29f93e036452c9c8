# A handover lost a reader if the followers were slow for a tenth of a second

**How it showed.** In [the check at 7f5ce5d](../promise-checks.md#the-check-at-7f5ce5d), on a starved machine, one reader got 40001 during a drain, though no node had failed.

**Cause.** A reader of a view outlives its leader once a majority has confirmed that leader. A drain asked for that confirmation, waited 100 ms, and handed over all the same, which failed the confirmation.
That this is what the check met is inferred: the simulator shows the mechanism, but no script has shown it on real processes.

**Fix.** It waits for up to 3 s, as long as it does for a reader to give way.

**Test.** `a_handover_waits_until_its_readers_are_confirmed_though_the_followers_are_slow`, which fails with the old limit.

**Cost.** New transactions wait for as long as the followers take to answer, which their commits would have to anyway. A node that stops without a majority can take 3 s longer. Not measured.

**Attacked.** An independent review read the fix, and could not show the bug on real processes without it. In 81 moves of a leader under short readers, whole and split, both followers were paused for 0.3 s, from 5 to 160 ms after the move was ordered, and no reader failed.
Nor did one at a node that was told to stop during such a pause, with or without the fix. So the cause of what the check met is still only inferred.

It found another way to lose a reader, which 371472b has too. If a leader's node is told to stop, a reader of 0.7 s whose client is at another node gets 40001, though a writer as long commits. No pause is needed.
By reading, the drain does not wait for a reader that has given way, and neither does the process before it ends. That is [now fixed](stopping-node-lost-a-short-reader.md).
