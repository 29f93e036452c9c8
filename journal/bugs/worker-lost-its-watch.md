# A worker of `SKIP LOCKED` was aborted for no conflict

**Found by.** An independent test.

**How it showed.** It had taken all jobs, and got 40001 for one that was added meanwhile, if its leader had been moved, or if others had freed 32,768 locks on any tables.

**Cause.** Its watch was not carried, and knew nothing once the list of freed locks was full.

**Fix.** What leaves the list is summed up for each watch: up to eight locks of each index, or else their span. From format 15 that summary goes to the next leader, and a carried worker asks its stand-in.

**Test.** `a_watch_outlasts_any_number_of_locks_and_forgets_none`, `a_worker_minds_neither_readers_of_other_rows_nor_moves`, `a_move_hides_neither_a_producer_nor_a_reader_from_a_worker`.

**Cost.** A handover's last entry has up to 65,536 more locks. A span may still cover a worker's row by chance, and its search is then validated like any other.
