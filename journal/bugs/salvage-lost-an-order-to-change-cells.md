# A salvaged directory lacked an order to change cells

**Found by.** The simulator.

**How it showed.** With one of the directory's nodes down, the other two were lost just after `db move --cell` had returned. The database stayed in its cell.

**Cause.** A salvaged directory recovers from the mirrors, and those follow it 50 ms late. Most orders wait for them, and this one did not.

**Fix.** It returns once the mirrors that answer have it.

**Test.** `an_order_to_change_cells_outlives_a_directory_that_is_lost_as_it_answers`.

**Cost.** One more round of calls for that order.
