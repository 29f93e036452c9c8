# A holder that waited in another queue cost checkouts

**How it showed.** Vendure with 32 shoppers, starved of processor time, lost 0, 18, 41, 60 and 74 of 200 checkouts, at 1.43, 1.01, 0.59, 0.56 and 0.52 a second. Nearly all were guests that searched the customers and then added one.

**Cause.** The log of soft locks showed two. The holder of that update lock waited 10 s in another queue, which was moving. That counted as a stall, so after 6 s all behind it gave up together, and all but one failed.
And its waits for a serial lock or a row counted as time for which it had held its locks, so it lost them just as its turn came. The second was seen first, and was wrongly taken for the whole.

**Fix.** A waiter that expects a conflict follows the waits to their root, and stays while roots finish. No wait at that partition counts against a holder. Waits at other partitions are not seen.
With both, two runs at 0.75 a second lost 1 and 0. The two were not measured apart. The longest statement still took 36 to 38 s: 32 turns of a starved application.

**Test.** `a_queue_moves_while_its_holder_waits_in_one_that_does`, `a_wait_for_a_row_does_not_count_against_the_holder_of_an_update_lock`.
