# Forgotten nodes that came back left the archive short

**Found by.** An independent test of the operator's tools.

**How it showed.** Two nodes were forgotten, the third went on alone without a commit and was then lost, and the two came back. Moments were refused as a gap,
and the database was backed up every 15 s while it was written. No moment was wrong.

**Cause.** Each check ends in "the archive has a gap there", even after a new backup. By reading, the survivor's entries lie beyond the end of the others' logs, and any such entry counts as a gap.

**Fix.** None. Passing over entries beyond a log's end was weighed and not built: a restore of a lost cluster knows no such end, and those entries are its only sign of lost files.
The survivor's history needs an archive of its own, as a branch has.

**Test.** `tests/known-issues/archive/return_of_forgotten_nodes_hides_moments.py` shows it.

**Cost.** None.
