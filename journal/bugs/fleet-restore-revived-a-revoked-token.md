# `fleet restore` brought back a revoked token

**Found by.** An independent test of the operator's tools.

**How it showed.** A token was revoked while one cell was down. The others were lost, and that cell ran for a moment. The restored fleet obeyed the revoked token, and lacked its replacement.

**Cause.** Each cell archives its copy of the tokens and quotas, and the restore took the one that was saved last. A cell saves again whenever it starts.

**Fix.** From format 11 on, each list says how far its copy of the root's records reaches, and the restore takes the one that reaches furthest.

**Test.** `the_fleet_comes_back_with_the_roots_tokens_though_a_cell_that_missed_a_revocation_has_saved_last`.

**Cost.** In a fleet of several cells, each saves its list again after any change to the fleet's records.
