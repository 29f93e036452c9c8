# A node that could not know of a revocation let the token read names and figures

**How it showed.** Two nodes were down while a token was revoked, and came back when all the others were down. The token read `fleet status`. It could also read the audit log, and databases' figures.

**Cause.** Only changes, sessions and explanations asked the root. Other reads went by the mirror.

**Fix.** Every call with an issued token asks the root, and gets 503 after five seconds if that does not answer (`control/src/http/access.rs`). The error names the token of `rookery init`,
which is derived from the secret, cannot be revoked in the directory, and so still works everywhere.

**What was left,** until [a later fix](revoked-token-read-where-nobody-knew.md). `/metrics` and `/v1/node` still went by the mirror. They tell of one node and name no database. It is promised that any node checks tokens while the directory is down, and the alerts for that very outage come from `/metrics`.
A node that hears nobody sees the same whether the others are dead or are revoking its token, so it cannot serve a good token in the one case and refuse a revoked one in the other.
The only way out is for a revocation to fail while any node is down, and that would leave a stolen token valid on all of them.

**Test.** `a_node_that_cannot_know_of_a_revocation_shows_an_issued_token_nothing_of_the_fleet` and, on real processes, `nodes_that_missed_a_revocation_and_reach_no_directory_show_that_token_no_fleet`.

**Cost.** Availability: while the root or the node's own directory is down, an issued token can no longer run `fleet status` or `db show`, or use the console. SQL is not touched.
Each read with such a token costs one more round trip to the directory, and in a later cell one to the root. Not measured.

**Attacked.** An independent review sent all 53 calls of `/openapi.json`, and some with other methods and queries, with a revoked operator's token and a revoked customer's. They went to two real nodes that had missed the revocations and reached no directory,
one of them a replica of it. All were refused but the three probes that need no token and, for the operator's, `/metrics` and `/v1/node`. No answer named the database.

It broke the fix in a fleet of two cells. The first was forgotten and succeeded, a token was revoked, and the first started again while the other was down. The root that it asks is then itself, so the revoked token dropped a database.
f7406d8 had no successor, and so refused that revocation. A root [now asks another cell](former-root-obeyed-a-revoked-token.md) whether it still is one.
