# A new fleet put all its first tenants in the second cell

**How it showed.** `a_full_cell_sends_its_busy_tenants_to_one_with_room_and_they_stay_there` failed under 8 of 241 seeds, because its new
tenants were not spread.

**Cause.** The first cell reports to the root as soon as a second is founded, when its own nodes may not all have registered. With fewer than
three it said that it was full, and the root believed that until the next report, two seconds later.

**Fix.** The root is the first cell's directory, so it looks at how that cell stands whenever it chooses one.

**Test.** `the_first_cell_is_given_tenants_though_it_last_reported_before_its_nodes_had_registered`.

**Cost.** One pass over the first cell's nodes for each new database. Not measured.

**Attacked.** An independent review only read the fix, and found nothing.
