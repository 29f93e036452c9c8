# A split failed, or did not end, while leaders kept moving

**Found by.** Independent tests of splits, and five nodes on one core that were drained in turn.

**How it showed.** `db split --by workload` said "not answering", or that a transaction could not follow its leader. Behind an idle writer, a split did not end.

**Cause.** The home was asked once, and its leader could hand over before it had read the catalog. And each new leader counted its eight gentle fences from zero.

**Fix.** The request is put to the next leader, as is that for a declared layout. A leader that finds a move in its sixteenth round begins with the fence that aborts old writers.

**Test.** `the_workload_is_examined_whenever_its_leader_moves`, `the_workload_is_examined_for_requests_that_wait_while_its_leader_moves`, `a_split_ends_behind_an_idle_writer_though_no_leader_stays_for_eight_fences`.

**Cost.** None.
