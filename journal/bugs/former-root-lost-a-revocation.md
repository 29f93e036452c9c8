# A token that a former root had revoked worked again

**How it showed.** By reading, and then in the simulator. The first cell was forgotten and succeeded, and came back while the others were down. It acknowledged a revocation. Once the cells had met, the token worked again.

**Cause.** Such a cell takes itself for the root, and later copies [its heir's records](lost-root-had-no-successor.md) over its own.

**Fix.** Before a cell that was given up is listed again, it has the root revoke each token whose removal is in its own feed (LOSS-7 in `control/src/directory/root/losses.rs`).
The feed kept a removal for only an hour. It now keeps a token's for as long as a root has silent cells, or a cell is not listed.

**What is open.** The heir's cells obey the token until they meet the former root (a script shows it), and between the copy and the repeat it works in that cell too.
The former root cannot tell that it was succeeded from the others being down. To refuse a revocation whenever no other cell answers would stop a fleet of two cells from revoking a token while one is down.
Other fleet-wide changes [are now refused](former-root-obeyed-a-revoked-token.md) there. A database that was created there stays, under another name if its own was taken.

**Test.** `a_token_that_a_former_root_has_revoked_alone_stays_revoked_when_it_meets_its_heir` and `a_former_root_keeps_a_revocation_for_its_heir_however_long_they_are_apart`.

**Cost.** A cell that returns reads its feed once. Not measured.

**Attacked.** An independent review read the fix. On real processes a former root revoked an operator's token and a customer's while it was alone, and was killed before the cells met. Within three seconds of the start both cells refused those two,
and one that the heir had revoked, and took a fourth. Until then the heir took the first two. It found the converse open: a former root that is alone [obeys a token that its heir has revoked](revoked-token-read-at-a-cut-off-node.md).

## Why the heir cannot be kept from obeying
Take two cells, and three runs.

1. The second cell is down. The first restarts, and is told to revoke a token, with that of `rookery init`. [It is promised](../../docs/cells.md#when-something-is-down) that this goes on.
2. The first cell is down, and is forgotten. The second succeeds it, restarts, and is shown the token. It must obey, since the fleet goes on, and a token is then as that cell last heard.
3. As 2, but while the second is down for its restart, the first runs for a while, and is told to revoke the token.

The first cell has the same disks and gets the same messages in 3 as in 1, so it acknowledges the revocation. The second has the same in 3 as in 2, so it obeys the token.
No message passes between them in any of the three, so no protocol changes that, and no run is limited in time, so no lease does.
One of the two promises would have to go: either a root that hears no other cell answers a revocation with 503, or a succession revokes every token.
The two tests above demand the first promise, and `another_cell_becomes_the_root_once_the_first_is_forgotten_and_takes_that_back_if_it_returns` the second.
The 503 was tried, and those two then fail.
