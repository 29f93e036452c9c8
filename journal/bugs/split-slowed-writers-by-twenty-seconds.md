# A split slowed each writer by up to 20 s

**Found by.** An independent test of moves.

**How it showed.** While a row with very many children kept changing its family, the split took a minute or more, and every writer waited for up to 20 s.

**Cause.** Each change had all the children carried again. Only a delay of three such carries let a round be short.

**Fix.** CATCH-UP-5: once a move has to slow its writers, such a row stays where it was going. No delay is longer than 5 s.

**Test.** `a_large_family_that_keeps_changing_hardly_slows_its_writers`. It passes without the fix too, since its family is too small to make a round long.
`a_move_ends_soon_though_a_large_family_changes_in_every_round` has one that does. It has not been run without the fix.

**Cost.** That row may end up apart from its new family. A move that only a delay of 5 to 20 s would have let end is called off.
Clients that offer a fixed rate above what a move can catch up with still fall behind. The split of 152 GB that showed that was not run again.
