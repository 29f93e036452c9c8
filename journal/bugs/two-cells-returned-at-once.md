# Two lost cells that returned at once gave a database two names

**How it showed.** In the simulator, when [a review](lost-cell-made-its-offer-late.md) lost and forgot both cells of a passage, and started them again within seconds of each other. The database was listed under two names,
and a drop of one could erase the rows of both. Or, if its name had been taken, two databases had that name. Real processes showed a third way, even with the cells started in turn: a database that was renamed counted as moving for good.

**Cause.** A cell that returns consults those that are listed, and is then listed itself. Two that did so at once passed over each other, and each kept the database. The old cell could also be listed while its offer was still open,
and the new one then took it without a claim to the name. And only the old cell ended a passage, which it asked about by the name that it knew.

**Fix.** The rules are LOSS-9 to LOSS-11 in `control/src/directory/root/losses.rs`.
- The root lets one cell return at a time. The commit that begins a turn gives up again any other cell that is returning, and the commit that ends it lists the cell. So of any two, the second consults the first.
  Both requests are now orders, so a copy that was held up does nothing. A turn can be taken over after 10 s, since its cell may be lost again. No clock decides more than who has to begin again.
- Only the node that began a turn ends it, and only within the same term of the root. Otherwise the cell begins again.
- In its turn a cell takes back what was leaving for a cell that is not listed. Its steward ends no passage alone until it is listed.
- Once any cell has returned, the new cell ends a passage itself when it has all the replicas and the name's deed.

**What is left.** A database that an earlier build has already listed twice stays so.

**Test.** `two_lost_cells_that_return_at_once_give_no_database_two_names`, `two_lost_cells_that_return_at_once_give_no_two_databases_one_name` and `the_passage_of_a_database_that_is_renamed_ends_though_both_its_cells_were_lost`
lose the cells at four moments and in three directions, and start either first. `a_cell_that_is_slow_to_return_or_is_lost_again_meanwhile_keeps_no_other_out` has turns taken over.
Each checks the names, that one cell answers for each, the rows, and that the database can change cells again.

Another 1,920 runs passed, with gaps of up to 20 s, most with other seeds and moments, and some with a cell lost again or single nodes crashed during the return. On real processes, the script that showed the endless passage did so twice without the fix, and in neither of two runs with it.

**Cost.** Cells that return at once wait for each other. One that fails in its turn keeps the others out for 10 s. That doubles with each turn that is taken over, up to 640 s, until a cell is listed.
A return takes four more round trips, and after one a passage may take one more. No type that is stored or sent has changed. Not measured.

**Attacked.** At first the request that ends a turn was taken from any node of the cell. In the simulator a leader stood still just before sending it, and ended the turn that its successor had begun after another cell had one.
In 11 of 12 runs two cells then answered for the database, or it counted as moving a minute later. The root now remembers who began the turn, and all 12 pass: `a_leader_that_stood_still_does_not_end_its_successors_turn_to_return`.

With that mended, 48 runs each passed with the root's leader crashing again and again during the returns, with the clocks of the cells that return up to an hour off, with directories' leaders frozen, and with many passages and drops after a return.
Of 201 with the root lost and succeeded during the returns, 200 passed. In the other the newer database of the name was renamed, and not the older, which is right if it was in the lost root's cell.
Those runs gave each later passage 30 s. With 12 s, 15 of them failed, and in the two that were traced it was still going on, at about 4 s for each replica.

On real processes, with a writer and before that mending, five runs lost one cell or both of a passage, the root's too, and lost no commit. A sixth showed [an older bug](returned-database-stayed-dropped.md). With both mended, four more passed, two of them like that one.
The two tests that were expected to fail had been given other seeds and fewer gaps. They pass as they were, and are back as `an_offer_between_two_cells_that_return_at_once_hides_no_newer_database` and
`a_former_root_that_returns_just_after_another_cell_lists_no_database_twice`.

**Attacked again,** for the rule that only the node that began a turn ends it. Reading found no way to end another's turn, and none to keep a cell out: an end that is ignored leaves its next report refused, so it begins again.
On real processes two of three cells were forgotten and started at once, with 16 or 17 of their 18 databases' names taken. Between two renames, so within a turn, all the root's nodes were killed (two runs) or frozen for 4.5 s (two runs).
Each time every database was listed once within 6 s, and every node read the right row from those that had one. No leader of a returning cell was frozen in these runs.
