# An aggregate of one's own was computed again at each mention

**Found by.** An independent test.

**How it showed.** One that logs its rows logged them twice if `HAVING` named it too.

**Cause.** Its arguments were gathered once, but the fold over them was an expression, and was copied to wherever it was named.

**Fix.** The fold has a slot, which a stage after the grouping or the window fills.

**Test.** `corner_answers.slt`.

**Cost.** None known.
