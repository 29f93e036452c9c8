# A reader outlasted a revocation once its leader had moved

**Found by.** An independent test of sessions, and `make chaos` (seed 1476996054).

**How it showed.** After a planned move, a reading transaction went on reading a table that had been revoked. After a merge, one got 40001 for a change of privileges that nobody had made.

**Cause.** A reader's roles are held against the present catalog at its own leader. A deposed leader hears of no change, so the check was left out there. A partition that a merge has left out has no catalog at all.

**Fix.** Such a reader asks whoever leads the home for the catalog, if that has changed. It needs format 9.

**Test.** `a_revocation_reaches_a_reader_whatever_has_moved_since_it_began`.

**Cost.** One request for each statement of such a reader, unless its role is the owner. It gets 40001 if the home has no leader for 5 s.
