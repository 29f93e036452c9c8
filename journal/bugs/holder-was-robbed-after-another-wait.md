# A holder lost its update locks just after a wait of another kind

**How it showed.** Vendure with 32 shoppers, on a very busy machine, lost 18 of 200 checkouts in one burst, all with `upgrade_deadlock` or `stale_read`. In later runs the log showed one holder after another losing
its update locks within a second of its turn, each said to have held them for over 10 s.

**Cause.** A holder that works for too long loses its soft locks. Its wait for another update lock did not count towards that, but its waits for a serial lock and in the lock table did.

**Fix.** No wait at that partition counts. One at another partition still does.

**Test.** `a_wait_for_a_row_does_not_count_against_the_holder_of_an_update_lock`.
