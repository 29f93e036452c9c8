# What an earlier release stored changed its meaning, or stopped a dump

**Found by.** An independent test of upgrades.

**How it showed.** After the upgrade, `'03/04/2024'` in a default or a view of 686a2d9a followed each session's DateStyle. A view with `OPERATOR(public.+)` stopped `pg_dump`. An index whose column had changed its type was dumped with a class that no restore took.

**Cause.** That release knew only one order of dates, so it did not respell them. New refusals spared stored text when it ran, but not when it was shown.

**Fix.** A table's or a view's stored date is read with the month first, and shown in ISO form. An operator's schema is left out if a session would refuse it, and so is an unsuitable class.

**Test.** `what_an_earlier_release_stored_keeps_its_meaning_and_can_be_dumped`, on a backup that 686a2d9a took.

**Cost.** None.
