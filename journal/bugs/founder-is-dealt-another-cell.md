# The first cell took a node too many

**How it showed.** In one seed of five, twelve nodes formed cells of seven and five instead of six and six. Three tests that drain three nodes of a cell were then rightly refused, with "could not drain".

**Cause.** A founder that had asked for a cell before it pledged itself to the first was recorded in another. Until it registered it was not counted, and its place was given away.

**Fix.** A node that is of the first cell already is recorded there (`control/src/directory/root/admission.rs`).

**Test.** `a_founder_that_has_asked_for_a_cell_still_counts_toward_the_first`.

**Cost.** None.

**Attacked.** An independent review only read the fix. It found nothing.
