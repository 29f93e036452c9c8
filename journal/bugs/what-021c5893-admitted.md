# What became of the faults that 021c5893 admitted

They come from its known issues, its journal and its history. A bare file name is in this folder. Not every row that is open has had an attempt, or has a test.

| what | outcome | test or file |
| --- | --- | --- |
| a machine is put back with its memory, and its node starts | fixed | restart-by-proof-lost-commits.md |
| the same, with its node running | no fix exists (same bits as one node lost; no proof is involved) | ../going-on-by-proof.md; `a_running_node_that_is_put_back_with_its_memory_loses_no_commit` |
| a given-up disk starts with proof | fixed | restart-by-proof-lost-commits.md |
| two of five nodes; two snapshots, with or without a bystander; a cluster returns to its disks; a forgotten majority serves | no fix exists | ../going-on-by-proof.md |
| the alert lives in memory | fixed | old-disk-alert-lived-in-memory.md |
| a salvage lacked an order | fixed | salvage-lost-an-order-to-change-cells.md |
| a token revoked at a former root | fixed once the cells meet; no fix exists before | revocation-died-with-its-cell.md |
| purged rows at former holders and in set-aside files | fixed | purged-rows-stayed-in-files.md |
| the late `DELETE` | no fix exists unless `If-Match` is required (reproduced; Broken in 686a2d9a too) | late-call-overtakes.md |
| made-up names while a cell is down | fixed | silent-cell-let-a-flood-crowd-names-out.md |
| a late order and a power cut; `churn` 1200216 | fixed | late-order-invited-a-lost-disk.md |
| evicted followers | fixed | evicted-followers-unseated-their-leader.md |
| "no leader" among 100,000 tenants | open (not reproduced at that size; eviction, its suspected cause, is fixed) | ../a-hundred-thousand-replicas.md |
| a node took 68 s to be `up` | open (not reproduced: at most 2.2 s in 36 faults, 8 of that kind; a script tries for it) | wait-to-be-up-was-not-explained.md |
| 27 s after `wipe-two-forget` | a stall of that kind fixed | repair-waited-for-a-lost-disk.md |
| `fleet drain`: no node 6 | a cause of that answer fixed | drain-denied-a-node.md |
| a node stopped unasked | open (not rerun; its log had an orderly stop, which only a signal begins) | ../promise-checks.md |
| a node that makes no new connections | fixed | detour-needed-a-new-connection.md |
| a node that missed the end of a move | open (read only; no new attempt) | its script |
| A database dropped by mistake is purged for room | fixed | dropped-database-was-purged-for-room.md |
| An undrop and a drop begin a new day | fixed: what is kept is bounded | `a_customer_whose_dropped_databases_exceed_its_quota_adds_nothing_and_loses_none` |
| A backup without its manifest is passed over | fixed | backup-without-manifest-was-passed-over.md |
| A bad bit stops `--partial`; damage and a full bucket show late | fixed | bad-bit-was-found-too-late.md |
| A rewind brings a role's password back, and `pg_xact_status` forgets | fixed | rewind-revived-passwords.md |
| A customer copies its suspended database | fixed | suspended-database-could-be-copied.md |
| A COMMIT outruns a shrinking | fixed for one that waits; one under way within a second still counts against the quota | commit-passed-a-smaller-size.md |
| A restore ends "it was interrupted" | fixed | interrupted-backup-was-called-failed.md |
| Moments before a rewind or branch, after `fleet restore` | fixed | the same |
| A bucket that refuses removals | fixed | archive-was-sorted-again-and-again.md |
| A key that rests on a temporary object stops backups | mended already (its script passed) | `a_backup_keeps_the_rows_whose_key_or_type_rests_on_a_temporary_object` |
| `lower`, and a generated column, in an import | fixed | import-computed-otherwise-than-its-source.md |
| The console's advice, suspensions and time zone | fixed | tests/console/changes.test.js |
| `PGAPPNAME` is not shown | mended already (that test) | tests/console/changes.test.js |
| a moved reader outlasts a `REVOKE` | fixed | moved-reader-outlasted-a-revocation.md |
| a move after a split frees an advisory lock; a split aborts its holder; a merge aborted such a reader | fixed | split-and-a-transactions-advisory-locks.md |
| a lost carried transaction kept its locks elsewhere | fixed | lost-carried-transaction-kept-its-locks.md |
| a carried reload is slow | fixed | carried-reload-asked-for-each-row.md |
| a changing family slows writers by 20 s | fixed by reading; its test passes without the fix too | split-slowed-writers-by-twenty-seconds.md |
| the split of 152 GB put writers a minute behind; 400 GB never shown | only speed; the delay is now 5 s at most, not run again | the same |
| a graceful stop gives four seconds | fixed | stop-gave-less-than-seven-seconds.md |
| the autopilot's cut waits for advisory locks; `make chaos` seed 1476996054 | fixed | autopilots-cut-waited-for-advisory-locks.md |
| `db split --by workload` fails, or a split does not end, while leaders move; a split "lost in a failover" in a drain | fixed | split-among-moving-leaders.md |
| `db split --by workload` takes minutes with GIN indexes | only speed (7 to 17 s with five nodes on one core) | hangs-in-drains-and-splits.md |
| three races in which a handover loses a reader | mended already by carrying, by reading; `move-leaders` of chaos passes | `clients_that_never_retry_notice_no_move` |
| waits at other partitions cost an update lock | fixed (Vendure not run again) | wait-at-another-partition-cost-a-lock.md |
| a write waits for rows that it would not pick | by key: fixed. A join, or over 1,000 locks: open | keyed-update-waited-for-a-row-that-it-left.md |
| header rows are predicted not to cross | fixed | header-was-predicted-not-to-cross.md |
| `sudden_start` had one bank | fixed | survey-doubted-fresh-keys.md |
| the split's benchmark excuses any closed connection | fixed with the retirement of connections: it excuses none | `rookery-bench split` |
| a move during two loads stalls the node, or with half a million locks aborts them | open (designed, not written) | hangs-in-drains-and-splits.md |
| a carried transaction is lost if its former node stops | no fix exists: its statements and writes are in that process | ../carrying-transactions.md |
| a carried transaction's staged writes stay on disk | mended already (test run) | `the_staged_rows_of_a_carried_transaction_go_with_the_successor_that_fails` |
| until `fleet upgrade`, a move changes `SKIP LOCKED` and `ROLLBACK TO` | no fix exists: the former nodes lack those calls | |
| what the autopilot's split gains, when it comes, and cuts that miss the workload | only speed | |
| a tenant pushed a neighbour's rows out of the cache; its test was eased | fixed | compaction-emptied-a-share-of-the-cache.md |
| 100,000 replicas, and a cache that does not shrink | fixed (unit tests; the benchmark was not run again) | cache-did-not-shrink.md |
| `TRUNCATE` frees nothing after a failed compaction | fixed | failed-compaction-barred-the-next.md |
| a large `DELETE` on full disks | no fix exists (its keys must be logged before anything is freed) | deletes-fill-the-disk.md |
| a crash is sent on by a gateway that stood still | fixed | warning-of-a-crash-went-unread.md |
| background work crashes each leader | fixed for the work on indexes | warning-of-a-crash-went-unread.md |
| trials of `make siege` that fail on latency | only speed | ../siege.md |
| a prompt listener is cut off; notifications queue without a bound | fixed | prompt-listener-was-cut-off.md |
| pgx's ping after a move | fixed | retirement-failed-pings-and-workers.md |
| tokio-postgres after a split; the benchmark excused it | fixed at nodes that still lead a part; open after a move | retirement-failed-pings-and-workers.md, tests/known-issues/sessions/move_closes_the_connections_of_workers.py |
| the end of a session aborts a reader of the catalog | open (a drop that waits gave 2BP01 instead) | ../open-faults-of-nodes-and-sessions.md |
| clients of a stopped process | no fix exists within the process (its kernel answers) | tests/known-issues/sessions/client_of_a_stopped_process_waits.py |
| 1,000 prepared clients hung | open (no hang in twelve runs on starved cores; a script tries for it) | ../open-faults-of-nodes-and-sessions.md |
| the scripts on clock jumps and on prolonged locks | mended already (the first passed in 16 minutes; the second was wrong, and passes once corrected) | ../open-faults-of-nodes-and-sessions.md |
| `PGAPPNAME` is not shown | mended already (`db sessions` showed it on a2d587af; the console reads the same field) | changed_roles.rs |
| no run of `make pools` or `make clients` | run: no error in 22 trials; 33 of 33 | |
| old label in a composite value | fixed | old-label-in-a-composite-value.md |
| prepared label | fixed | prepared-label-meant-another-value.md |
| dump compares `citext` as `text` | fixed, but open for `USING` | dump-compared-citext-as-text.md, differences-that-remain.md |
| restored `mood('a')` takes an overload | fixed | dump-compared-citext-as-text.md |
| restored polymorphic call takes an overload | open (PostgreSQL spells it the same) | differences-that-remain.md |
| old view with `OPERATOR(public.>)` | mended already (the test on `tests/backups/worded`, which has `OPERATOR(public.+)`) | old-definitions-changed-their-meaning.md |
| indexes on functions of `"C"` text | mended already, by reading: format 8 compares every older index on an expression; no run with such an index | `end_to_end/stale_indexes.rs` |
| a `RETURN` body is text | mended already (`tests/sql/bound_bodies.slt`) | `tests/sql/bound_bodies.slt` |
| function with `SET role`; `"$user"` after a rename, and in a portal | fixed | renamed-role-lost-its-session.md |
| revocation from a view's owner; a policy's function; another role's policy | fixed | revocation-missed-what-a-reader-borrowed.md |
| `DROP OWNED` | fixed | drop-owned-did-not-revoke.md |
| `pg_stat_statements_reset()` | mended already (`tests/sql/rookery/hidden_values.slt`) | any-role-reset-the-statistics.md |
| domains in views and copies, checked again, skipped by `#=`; `pg_typeof` of a row | fixed | values-lost-their-domain.md |
| `ORDER BY` (not rows or `greatest`) of `tsvector`, `tsquery`, `hstore`; NULL row; `regclass` in a row; `variance` | fixed | values-were-ordered-and-shown-otherwise.md |
| false 42P22, and its excuse in `make compare` | fixed | values-were-ordered-and-shown-otherwise.md, constant-column-did-not-spare-a-comparison.md |
| Oslo before 1970 | fixed | oslo-had-berlins-history.md |
| a retyped foreign key's place; contradictory options; misplaced `UNLOGGED` | fixed | clauses-were-forgotten.md |
| four clauses accepted and forgotten | fixed | clauses-were-forgotten.md |
| `RETURN` in `BEGIN ATOMIC`; `LIKE` a composite type; `row.function` (now 0A000) | fixed | clauses-were-forgotten.md |
| a cast to a composite type in an index | mended already (0A000 in a run on a2d587af) | |
| `txid_current()` in a predicate | fixed | index-could-not-wait-for-an-id.md |
| temporary enum in a table that cannot be rewritten | open (weighed, not built) | differences-that-remain.md |
| a `STABLE` function that calls a writer, or `nextval` | fixed | stable-function-could-not-write.md |
| `EXECUTE` sees what its argument wrote | fixed | execute-saw-its-argument.md |
| a missing 27000; a cursor `FOR UPDATE` after an update to the same values | fixed | nested-write-was-told-by-values.md |
| a cancelled write destroys a cursor; DDL under one's own cursor | fixed, but open for a cursor that is still read ahead | cancelled-write-destroyed-a-cursor.md |
| DDL while checks are pending | fixed | passed-checks-were-not-pending.md |
| `statement_timeout` limits a commit | fixed | timeout-limited-a-commit.md |
| a bound `SELECT INTO`; a held cursor's times | fixed | portals-and-later-settings.md |
| `IN`, `BETWEEN`, `OFFSET`, `ntile`, an invalid regular expression | fixed | order-of-evaluation.md |
| `COPY` refuses `\.` in mid-line | not changed: PostgreSQL 15 drops the rest of the data there | |
| a cursor with `SKIP LOCKED`; assigning to a field | only speed | their scripts |
| `make compare` ran without the autopilot | put back | scripts/compare |
| `make upgrade` with its own timing | passed once, from 021c5893 | scripts/upgrade |
| ten edits of `make regressions` were not caught | each now has a test that catches it | ../promise-checks.md |
| a purge at cut-off forgotten nodes erases the only replicas | fixed, once format 10 is in force | purge-at-forgotten-nodes-erased-the-only-replicas.md |
| forgotten cells let a revoked token read | fixed | revoked-token-read-where-nobody-knew.md |
| a cut-off node's `/metrics` and `/v1/node` | fixed | revoked-token-read-where-nobody-knew.md |
| purged rows in `set-aside-N` | fixed, but open where the files may be a last copy | purged-rows-stayed-in-a-damaged-nodes-files.md |
| half of a transaction after `fleet forget`, or from set-aside files | no fix exists; both answers now say when it may be so | half-of-a-transaction-was-not-told.md |
| a test bed makes its original look old | no fix exists (same bits as copies that replaced it) | ../going-on-by-proof.md |
| `churn` 1200216 and 1200434 | pass on 0570bf36, which draws other schedules from them | late-order-invited-a-lost-disk.md |
| `fleet restore` from a place that was left | fixed, also for a successor that never used it; no fix exists for a stale copy or a place that takes no writes, and the restore names their time | restore-took-a-place-that-was-left.md, ../what-a-restore-can-know.md |
| An earlier release's archive has lost its end | no fix exists (reproduced); the restore says so | ../what-a-restore-can-know.md |
| Idle moments before a branch are a gap | fixed, also after the branch and after `fleet restore` | moments-of-former-lives-were-refused.md, moments-after-a-new-branch-were-refused.md, idle-moments-of-a-lost-cluster-were-refused.md |
| A moment reorders sessions while clocks differ | fixed, also after a restart; refused while a partition is down; open before the upgrade and in a pause of the schedule | moment-lacked-an-earlier-commit.md, moment-was-reordered-in-a-fault.md |
| A rewind from lost or old disks has former passwords | fixed | rewind-from-old-disks-revived-passwords.md |
| A rewind's test clears its pool, and does not assert that old sessions end | mended already; it now asserts that of four kinds of session at each node | `a_rewind_keeps_the_url_and_the_former_state_and_another_undoes_it` |
| A table that loses its key during an import | open (attempt) | dropped-key-stopped-updates-at-the-source.md |
| `fleet restore` brings back a forgotten cell's databases | fixed | fleet-restore-brought-back-a-forgotten-cells-databases.md |
| another program fills one replica's disk | fixed, once it is half into its reserve; short of that only growth is refused | one-full-disk-stopped-all-writes.md |
| a loop of drops on small disks | fixed | loop-of-drops-filled-a-small-disk.md |
| large writes with different anchors | open (admitted together in the simulator; a fix was designed, not built; gigabytes were not tried) | `loads_of_different_leaders_are_not_all_published_if_together_they_exceed_the_room` |
| a kill for lack of memory warns nobody | no fix exists; no second node was harmed in three tries | ../open-faults-of-nodes-and-sessions.md |
| a crash in a link's lock warns nobody | fixed, but for that link's own peer | locked-link-held-up-a-crashs-warning.md |
| nodes pass their memory under `make siege` | fixed | least-shares-passed-the-memory.md |
| a connection that only pings is never retired; its test was eased | fixed | pings-alone-were-never-retired.md |
| tokio-postgres workers after a move | no fix exists while deadpool, which sends the same bytes, is promised to be retired | ../open-faults-of-nodes-and-sessions.md |
| pieces that an earlier release left | open (reproduced; a sweep was weighed, not built) | its script |
| a snapshot is not imported after a move; `pg_dump --jobs` | fixed, also through another cell; open after a change of cells, and for a session with an advisory lock | snapshot-was-not-imported-through-another-cell.md |
| a split aborts short transactions; twelve clients that queued in their first seconds | fixed | split-aborted-short-transactions.md, split-aborted-heavy-writers.md |
| the two bounds of 30 s | fixed: they are one | queue-had-no-bound.md, crowd-waited-twice.md |
| a second move aborts a read during DDL | fixed | carried-read-minded-unrelated-ddl.md |
| statements with no answer for 25 to 90 s in a drain or a split | open (not reproduced; a script tries for it) | hangs-in-drains-and-splits.md |
| a resent `SequenceGiveBack` | not a bug: it is sent again only to another leader; run under moves | `no_value_is_drawn_twice_while_spare_ones_are_given_back_and_leaders_move` |
| a carried transaction's clock | not a bug, by reading only | |
| a probable gap in the avoidance of aborts | open (reproduced and traced; closing it takes a lock on the whole database) | first-of-a-kind-met-a-harmless-kind.md |
| Redmine with 32 writers | not looked at | |
| a wrong count of rows stays wrong; the comparison misses a note that is lost later | not reproduced: each needs another bug first, and the audit after each crash point checks rows and counts. No code tried | hangs-in-drains-and-splits.md |
| `REVOKE` and an extension | fixed | revoke-missed-an-extensions-functions.md, revoke-missed-an-extensions-operators.md |
| settings out of range | fixed | settings-were-accepted-out-of-range.md |
| `UNLOGGED` of a sequence; empty `pg_operator` and `pg_aggregate` | fixed | catalog-lacked-operators.md |
| empty `pg_amop` and kin; faulty JSON paths and functions; `1/0`; stems; `ts_headline`; odd dates; the locale C | fixed or refused, but for functions, `1/0`, stems and odd dates | ../corrected-results.md, differences-that-remain.md |
| `initcap` under ICU; `tsvector` and its kin in rows and `greatest` | fixed or refused, outside tables' formulas | ../corrected-results.md |
