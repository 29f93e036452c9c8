# A lost cluster had its successor's moments after a second loss

**Found by.** An independent test.

**How it showed.** A was lost and restored as B, and came back for a while. B was then lost and restored as C. There a moment of that while had A's rows.

**Cause.** A list left out when each lineage had been left, and all lost clusters ranked alike.

**Fix.** The list keeps the dates, and each counts against its own cluster and those before it. Lost clusters rank in their order, which also covers the lists of earlier builds from B's first backup on.

**Test.** `a_lost_cluster_that_came_back_has_no_moment_of_its_successors_after_a_second_loss`.

**Cost.** None.
