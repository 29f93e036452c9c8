# A key map proved keys absent that it never hears of

**Found by.** An independent test of splits, and review of what that found.

**How it showed.** An index that was being built during a split kept old entries, and a DELETE through it removed rows that did not match. A deferrable exclusion constraint let overlaps commit.
A cascade left children that had no primary key.

**Cause.** The router took any lookup under a write lock for the check before an insert, and let a key map answer it. A map hears only of keys that are looked up before they are inserted.
Entries of other indexes, and rows without a primary key, never are.

**Fix.** The check of a unique key says that it is one, by `claim_new`. No other read accepts a proof (KEYS-5), and a range that is locked to be filled ends the proofs for its index.

**Test.** `routing::absences` in the simulator.

**Cost.** Those other lookups ask every partition when they find nothing. Not measured.
