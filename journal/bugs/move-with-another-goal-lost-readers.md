# A move that was given another goal handed over without a drain

**How it showed.** In a run of the promise check with only moves, drains and splits, a reader of 0.19 s got 40001. Its leader was being moved off its node, and another of the partition's nodes had just been drained.
The log has the handover, to a node that the move had not named, 7 ms before the error.

**Cause.** A leader that is swapped out hands over after a drain, once the other voters are the goal. If the goal changed meanwhile, they never would be, so the replica handed over by itself at its next tick (`blocks_swap`). All open transactions were lost.

**Fix.** Such a goal is not passed on. The leader drains and hands over to any of the other voters, as in every move, and its heir pursues the new goal.
The replica still handed over by itself if the goal changed within the one round in which the swap was logged, [until that was taken out](leader-that-went-first-lost-readers.md), and such a goal is now passed on.

**Test.** `a_leader_whose_move_is_given_another_goal_has_its_readers_give_way`.

**Cost.** Such a move now waits for open writers as any other does, for up to about 8 s. Not measured.

**Attacked.** An independent review looked for a swap that never ends. On real processes an open writer held a move up, and then its new node or one of its old ones was drained, or killed and forgotten. Each move ended within 11 s, and no other write waited over 0.25 s.
If the new node is only killed or paused, the move was still waiting after 45 s, with the database served, as on 3239a77.
