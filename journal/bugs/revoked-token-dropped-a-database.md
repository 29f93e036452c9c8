# A revoked token dropped a database where a former root had a witness that knew no better

**How it showed.** On real processes, in two ways. Two of three cells were forgotten, a token was revoked in the third, and the two came back while that was down.
Or the first of two cells was forgotten while a node of the second was paused, and came back when that node was all that ran of its cell. Each time the revoked token dropped a database.

**Cause.** [A root asked](former-root-obeyed-a-revoked-token.md) whether it had an heir, and took any one node of any other cell at its word. But a succession needs only the directories of the cells that are not forgotten,
which may be any one. So the only word that is sure to include the heir's is that of every cell's directory. No majority would do, and no lease: a cell that is down looks like one that has succeeded, for as long as it is down.

**Fix.** Before any node carries out a call that changes anything and bears an issued token, the directory of every listed cell must say that it knows of no heir (HEIR-6 in `control/src/directory/root/succession.rs`).
The first heir is among them, since a root lists a cell before any node is told that it belongs to it, unless this root has given it up. It asks at every call, so it is the same whether the others were down, paused or cut off.

**Test.** `a_revoked_token_changes_nothing_in_two_cells_that_were_forgotten_together`, `a_revoked_token_changes_nothing_at_a_former_root_that_reaches_only_a_node_that_missed_its_heir`
and `an_issued_token_reads_while_a_cell_is_down_and_changes_things_once_that_is_forgotten`. On real processes, `a_revoked_token_drops_no_database_of_two_cells_that_were_forgotten_and_are_back_together`
and `a_revoked_token_drops_no_database_of_a_former_root_that_meets_only_a_node_that_was_paused`.

**Cost.** Availability: while the directory of any cell is down, every change with an issued token gets 503 after 15 s, in all cells, until it is back or that cell is forgotten. That includes a customer's drop, backup, new password and revocation,
and an operator's `fleet forget`. Lists, and customers' creates and resizes, waited then already. The token of `rookery init` does all that it did, and SQL, logins, other reads and a fleet of one cell are not touched.
`a_root_obeys_issued_tokens_while_any_node_of_another_cell_answers_and_once_all_are_forgotten` is unchanged, but what it checks of a token is now enough only for a read.
Speed: each such change takes one more round trip, to all directories at once. Not measured.
Protocol: no type changed. The question is an existing request, which earlier builds answer in the same way. A node of an earlier build does not ask it.

**Attacked.** An independent review found no way round it: every route that changes anything is behind the check, and a forwarded call is checked again. On nine real nodes an issued token made about 900 changes,
also with `?cell=N`, while two cells were founded, each node of one was killed and then paused, that cell was forgotten and came back, and the root was succeeded and came back. The check refused none, and none took over 2.3 s.
Fifteen got 503 because [another of them had overtaken them](late-call-overtakes.md). With a whole cell down, `fleet forget` got 503 with that token, and worked with that of `rookery init`, as the error says.
The two scripts, as they were before the fix, no longer drop the database, and their tests on real processes demand the same. As they are now, each showed the read in three runs of three. So they are as strict.
The arguments below hold, but only against what must be answered while a cell is down. The audit log and the sessions need not be, so for those a fix is possible, and has not been made.

## What is left
In the same two cases the revoked token can still read through the API: names, figures, the audit log, and sessions with their queries
(one script, another).
And a token, quota or suspension that is set there with the token of `rookery init` is acknowledged, and undone when the cells meet.

Take three cells, and two runs in which the first two restart and hear nothing from the third. In one the third is down. In the other it has forgotten them, become the root and revoked a token,
as [it is promised](../../docs/promises.md#cells) that the fleet goes on without any cell that is forgotten. The two cells have the same disks and get the same messages in both runs, so they answer alike.
They refuse the revoked token's read in the second run only if they refuse a good token's in the first, and likewise a new quota. The same holds for two cells, with all of the second but one node in place of the third.

So no fix is possible for a call that must be answered while a cell is down. [A status](../../docs/cells.md#what-is-per-cell) must, and the test that is named under the cost demands it of an issued token and of issuing one, with all but one node of the other cells down.
To ask every directory for reads too was tried, and that test then fails. A single kind of read, such as that of sessions, could be made to wait so. That was not done.

Nor is a fix possible for a former root at which an operator forgets the heir's cell too. Each side has then been told to go on without the other.
