# A token that a former root had revoked stayed valid for good

**Found by.** Review of the limits of revocation.

**How it showed.** A root's cell was forgotten, ran on apart, and acknowledged a revocation. After the cells had met, the fleet still obeyed the token.

**Cause.** Since a cell that is given up [stays out](../a-cell-that-is-given-up-stays-out.md), nothing of its directory reached the fleet.

**Fix.** From format 9, each node keeps the latest 1,024 tokens that its mirror has seen revoked. Before it starts over, it has the root revoke those that are still valid there (EXPEL-4).
Until the cells meet, the heir [cannot know](former-root-lost-a-revocation.md#why-the-heir-cannot-be-kept-from-obeying), and the answer names it as not told.

**Test.** `a_token_that_a_former_root_has_revoked_is_revoked_in_the_fleet_once_they_meet`.

**Cost.** Up to about 200 KB on each node of a fleet with several cells.
