# Where the documents of 021c5893 disagreed

A review of the promises found 32 places where two pages differed. In each, the system keeps the stronger promise, or that is a [known issue](../docs/known-issues.md), or no system could keep it.
These verdicts come from reading. A known issue has its test.

| subject | outcome |
| --- | --- |
| a lone statement's unknown outcome | `pg_xact_status` needs an id, as in PostgreSQL. The README says so |
| 40001 and 53000 for readers | no page promised that a reader is never ended. The page on shares names its exception beside the promise |
| a missing name | the two pages meant different locks |
| ignored SQL | [kept](bugs/clauses-were-forgotten.md), but for a column's storage and compression |
| bounded waits | known issue |
| crowds | a stated limit |
| snapshots that pause writers | only speed |
| a move and `LISTEN` | known issue |
| sessions that end with a leader | known issue. A listener that stayed could have missed a notification, since none is on disk |
| advisory locks in a split | [kept](bugs/split-and-a-transactions-advisory-locks.md) |
| when 40003 comes | the table now names the two earlier cases |
| how long an outcome is kept | an hour is promised, and 26 is when it is removed |
| deletes on a full disk | known issue |
| row security (twice) | the changelog had a line from before roles |
| what GIN serves | the planner's page was behind |
| set-aside files and a purge | [kept](bugs/purged-rows-stayed-in-files.md) |
| quotas | the page on security was behind |
| a failed command | nobody can know what an unanswered call did |
| restores and crashes | [kept](bugs/interrupted-backup-was-called-failed.md) |
| a listed backup restores | nothing restores files that their place has destroyed, or onto disks without room |
| splitting in time | only capacity, and listed |
| stalls in a move | [the delay is 5 s at most](bugs/split-slowed-writers-by-twenty-seconds.md) |
| which writers a split aborts | [its bug](bugs/split-aborted-short-transactions.md) |
| tokens while the directory is down | known issue. It cannot be kept together with the promise that a revoked token reads nothing |
| a tap with no options | known issue. To demand TLS would lock out node-postgres, which cannot verify a cluster's own certificate unaided |
| retired passwords at a cut-off node | a stated limit |
| metrics that name a database | [the page on security](../docs/security.md#where-a-revocation-cannot-reach) says what a revoked token sees |
| a dead node's audit log | the page on deploying was behind |
| a stopping node's ports | the page on operating was behind |
| rolling restarts | only speed |
