# A cell that was lost before it had offered a database made that offer when it returned

**How it showed.** By reading, and then in the simulator. A cell gave a database up for a passage, and was lost and forgotten before the other had read the offer. The name was used again, and the cell returned.
Its database was then neither renamed nor listed, so its owner could not reach it.

**Cause.** A cell that returns renames, or lets go of, only the tenants that it has. One that it had given up was offered at once, and the other cell took it without asking whether its name, or the tenant itself, was another's by then.

**Fix.** No cell takes a tenant from one that is given up (LOSS-8 in `control/src/directory/root/losses.rs`). Before the one that is back is listed again, it repeats each offer, and takes the tenant back if that is refused,
under another name if need be. The passage must then be ordered again. Every cell that has seen another return asks whether an offer still stands, as [only the one that returned](late-offer-gave-two-cells.md) did before, so a copy that was held up does no harm.

The test of an earlier cell that has taken the database back showed one more bug. The cell that returned passed over that one while it was silent, since it had once forgotten it and had missed its return.
It kept the database under another name, so two cells had it. A cell that returns now waits for every cell that the root lists.

**What is open.** A cell that was down while the other was given up, and reads the offer before it has heard from the root again, still takes it. To ask the root about every offer would leave a database without a cell while the root is down. That was not reproduced.

**Test.** `a_database_that_a_lost_cell_had_yet_to_offer_is_renamed_if_its_name_has_been_taken`, `a_database_that_a_lost_cell_had_yet_to_offer_stays_with_an_earlier_cell_that_has_taken_it_back`
and `a_database_that_a_lost_cell_had_yet_to_offer_keeps_its_name_and_can_be_sent_again`.

**Cost.** Once any cell has returned, each passage takes two more round trips, and each directory has one more row, of a kind that existed. A cell that returns also waits for one that is forgotten but not yet given up. Not measured.

**Attacked.** An independent review lost *both* cells of a passage in the simulator, at five moments and in three directions, forgot them, and started them together or 3 s apart, with the name taken or free.
Of 78 runs that got so far, 21 failed, in three ways. Each cell that returns consults only those that are listed, so two that returned at once passed over each other.
- In nine, the new cell renamed the database and its passage never ended. Real processes showed that, on 3239a77c too, and also when the cells returned in turn.
- In four, the old cell was listed with its offer still open, and the new one then took it under a name that was another's. The list showed only the older of the two.
- In eight, all with the former root at one end, the database was listed under two names.

Eleven tries on real processes showed neither of the last two, and the simulator's runs were not repeated on 3239a77c. Keeping a cell unlisted while it has a passage to an unlisted one cured the second, but brought the third between any two cells, and was undone.
The root would have to let one cell return at a time, and cope with that one's being lost again.

That [has since been done](two-cells-returned-at-once.md), and all three are fixed.

This fix caused neither of the last two. With LOSS-8 and the wait for every listed cell switched off, the two names showed as often at each gap (18 of 80 runs), and the shared name with all 16 seeds, and in two more cases.
