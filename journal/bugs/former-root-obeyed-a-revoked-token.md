# A former root obeyed a token that its heir had revoked, and acknowledged changes that were undone

**How it showed.** On real processes. The first cell was forgotten and succeeded, a token was revoked, and the first started again while the other was down. The revoked token dropped a database there.
A token that was issued there was gone once the cells had met, and so would a quota or a suspension have been.

**Cause.** A root went by its own directory, which cannot know of [a succession](lost-root-had-no-successor.md) that happened while it was down, paused or cut off.

**Fix.** Before a node of the root's cell obeys an issued token, or has a fleet-wide record changed, it asks whether another cell knows of an heir (HEIR-5 in `control/src/directory/root/succession.rs`).
It asks at every call, so no clock and no restart has to be noticed. One answer is enough, and if that cell's directory is down, any of its nodes gives it from its mirror. Cells that were given up are not asked.
A revocation and `fleet forget` do not wait for it, nor does anything else that is done with the token of `rookery init` and changes no fleet-wide record.

**What is open.** The cell that answers may know of no heir either: it was forgotten too (a script shows that), or it missed the succession (another).
Only every cell's word would rule that out, and then no issued token would work while any one cell is down. A change with such a token [now needs it](revoked-token-dropped-a-database.md), and a read does not. A former root still acknowledges [a revocation](former-root-lost-a-revocation.md), and lists tokens and quotas as it last knew them to the token of `rookery init`.

**Test.** `a_former_root_that_reaches_no_other_cell_obeys_no_issued_token_and_acknowledges_no_change`, for a root that was down, paused or cut off, and
`a_root_obeys_issued_tokens_while_any_node_of_another_cell_answers_and_once_all_are_forgotten`. On real processes, `a_first_cell_that_was_forgotten_and_is_back_alone_obeys_no_revoked_token_and_issues_none`.

**Cost.** Availability: while no node of any other cell answers, as in a fleet of two cells whose second is all down, issued tokens get 503 in the root's cell too, and tokens, quotas, suspensions, the backup schedule and policies for connections cannot be set.
That lasts until one answers or all are forgotten. SQL is not touched, and nor is a fleet of one cell.
Speed: each such call in the root's cell takes one more round trip to another cell, 0.2 s more if the first of those is down, and 0.5 s more if only a node can answer. Not measured.
Protocol: no type changed. The question is an existing request, which a node of an earlier build answers only through its directory.

**Attacked.** An independent review broke this on real processes with a node that was paused throughout the succession, and was then all that ran of its cell. That is now a known issue: a node that is alone cannot tell that it was
cut off from its peers being down, so only the directory's word would do. With each node of the other cell paused in turn, no call with an issued token failed, and none took much over a second.
By reading, a root cannot ask less often, since it cannot tell either that it was cut off. A call that is paused after it has asked can still be acknowledged and undone, like one that the root took just before it was lost.
An issued token cannot order `fleet forget` while no other cell answers, or a revoked one could end the wait. `rookery token --secret-file` prints the one that can.
The test on real processes fails on 3239a77c at both of its checks. It had two races, which were taken out, and passed ten runs before that and ten after.
