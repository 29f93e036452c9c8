# Restarts beside a forgotten voter used up the terms

**How it showed.** Found by reading, and then shown in the model: each restart added 1,024 terms, of the 2^25 from which transaction ids are drawn.

**Cause.** P11 leapt at every recall that passed over a forgotten voter.

**Fix.** With proof there is no leap. Without, it ends at a term that was fixed when the operator spoke.

**Test.** `restarts_beside_a_forgotten_voter_do_not_use_up_the_terms`.

**Cost.** None.

**Attacked.** An independent review read the fix, and saw its test fail without it. It found nothing.
