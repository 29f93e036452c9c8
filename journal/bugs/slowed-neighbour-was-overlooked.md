# A flood was spread over more nodes once its neighbour had slowed down

**How it showed.** `load_beyond_the_declared_rate_is_split_for_only_where_there_are_no_neighbours` failed under 9 of 241 seeds.

**Cause.** A tenant was a neighbour only while it averaged one transaction a second. When the flood was rationed, the neighbour, whose client
also waits for the flooding tenant, fell just below that. The autopilot then took the flood to be alone, and split it.

**Fix.** A tenant that has reached that rate, in five seconds of the last ninety or over an hour of the last day, stays a neighbour for as long as it
is in use at all.

**Test.** `a_neighbour_that_slows_down_is_still_one_until_it_stops`.

**Cost.** Beside such a tenant, load beyond the declared rate is no longer split for. Not measured.

**Attacked.** An independent review only read the fix, and found nothing.
