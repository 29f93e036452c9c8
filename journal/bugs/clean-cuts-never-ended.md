# An idle database kept taking clean cuts

**Found by.** An independent test of clean cuts.

**How it showed.** With clocks 40 ms apart, an idle split database wrote a file at each node every two seconds. After the loss of its cluster, its idle moments were refused.

**Cause.** A clean cut advances the leaders' clocks, which the next look took for a commit that needed another.

**Fix.** A survey covers its own cut.

**Test.** `an_idle_database_takes_no_clean_cuts_though_its_leaders_clocks_differ`.

**Cost.** None.
